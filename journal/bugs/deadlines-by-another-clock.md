# `rm` from a machine whose clock was ahead gave no grace
Area: Commands and control

- **Showed.** With 30 s of error, `rm` returned in 0.7 s. The program was deleted in its shutdown, and its client got neither its last answer nor an end.
- **Found by** an independent review of the design, by a model.
- **Cause.** One control daemon wrote a time of day, and the command and the controller compared that with their own clocks. Maintenance and join tokens ran out in the same way.
- **Fix.** The controller counts a removal's grace and a maintenance's length on its monotonic clock (`control/src/placement/countdowns.rs`), and `rm` only waits. What is left of a maintenance is written down each minute.
  A token is sent with its length, which an etcd lease counts. The times of day are still written, for the last release's daemons, and its records of maintenance still end by them.
- **Test.** `life::last_saves::clocks_that_are_ahead_do_not_hurry_a_removal` and `a_token_lasts_for_its_length_among_wrong_clocks`, and the last two in `control/src/placement/tests/leaving.rs`.
- **Cost.** A new controller counts a removal anew, and adds up to a minute to a maintenance.
- **Rejected.** Going by a token's lease alone. An election in etcd renews every lease, which would revive an expired token. So a daemon also refuses by its clock, and `join` then asks the others, among them the one whose clock set the time.
