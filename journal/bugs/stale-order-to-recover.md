# An order to recover that had failed struck later, and overwrote better copies
Area: Replication

- **Showed.** `recover --accept-loss` failed for want of a second machine. When both others came back whole, the stale copy overwrote them.
- **Cause.** The order stayed in the replica without end, and better copies were looked for only when it was given.
- **Fix.** An order is good for 5 s, and the command repeats it. It ends as soon as a better copy or a primary is heard, and the command says so. `--trust-disks` lapses in the same way.
- **Test.** `recoveries::an_order_to_recover_yields_to_a_better_copy_that_returns`, `recoveries::an_order_to_recover_ends_with_its_command`, `restart_tests::an_operators_word_for_the_disks_does_not_outlast_its_command`.
- **Cost.** The command must keep running. One that is killed leaves its order for up to 5 s.
