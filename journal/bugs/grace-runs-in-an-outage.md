# A program was killed for the time in which we had held it
Area: Commands and control

- **Showed.** Both backups were away for 13 s just after `restart`. Redis, which needed a second to save, was killed as they returned, and started empty.
- **Found by** an independent check of the operator's tools.
- **Cause.** The grace was a deadline on the host's clock, and a program with no majority is soon paused.
- **Fix.** The grace is counted down only while the program can go on: not while it is paused, a commit is a second overdue, or its replica stands still (`primary/src/grace.rs`).
- **Test.** `life::overlapping::time_without_a_majority_is_not_taken_from_the_grace`, and that file's own.
- **Left,** and [mended later](grace-without-cores.md). Time in which the machine was short of cores counted, as on Linux. On crowded ones the same save took 8 s, and once over 10.
- **Cost.** A stop under back-pressure takes longer than its grace. A primary looks at the clock every 50 ms during one.
- **Then,** a second check found that `rm` of a program under back-pressure met its own deadline first, so clients never saw a close. A removal's grace is not stretched, which takes a flag in the intent.
  Test: `life::overlapping::a_removal_ends_its_connections_though_the_program_is_held_back`.
