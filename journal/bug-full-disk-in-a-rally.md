# One full disk held a service after a power cut

- **Showed.** All three machines lost power, and one came back with its disk full. `status` said that a primary was being elected, for as long as the disk stayed full. Had that machine stayed down, the other two would have gone on.
- **Cause.** Its replica answered, so every rally waited for its pledge, which it could not save. If it was the one to lead the rally, nobody else began one.
- **Fix.** A replica whose term or vote has waited a second for its disk says so in its hellos, and the others count it as absent. They then need the gateways' word, or `recover --trust-disks`, as for any absent voter.
  A `recover --accept-loss` still yields to its copy, if that is better.
- **Test.** `disks::one_disk_may_be_full_after_a_power_cut_of_all`
- **Cost.** A flag in each hello. A first rally may have to run out, which takes 2.5 s.
