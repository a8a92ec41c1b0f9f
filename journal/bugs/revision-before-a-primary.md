# A stop after a power cut could take a finished command for one under way
Area: Commands and control

- **Showed.** `life::overlapping::a_stop_that_waits_for_a_reboot_*` failed now and then.
- **Found by** that test, beside other load.
- **Cause.** Replicas that have restarted apply the ends of their logs only once they have a primary, and reported an older revision until then.
- **Fix.** The command waits for a primary before it believes that a revision is unfinished.
- **Test.** The same, unchanged.
