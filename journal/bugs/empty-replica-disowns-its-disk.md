# A replica that began before its volume was mounted disowned that volume
Area: Replication

- **Showed.** After a power cut, two or three nodes started before their volumes were there, and [again on those](volume-mounted-late.md). The service held until a loss was accepted, beside three sound disks.
- **Found by** an independent check of that fix.
- **Cause.** The empty replica had left a marker, which named its own store. That counted as proof that the true disk was an old one.
- **Fix.** A replica that finds neither a marker nor a log leaves no marker until it has stored an entry or a vote. One that has caught up meanwhile does, since the volume is then truly old.
- **Test.** `restart_tests::disks_that_come_late_after_a_power_cut_*`, in `replica`.
- **Cost.** None.
