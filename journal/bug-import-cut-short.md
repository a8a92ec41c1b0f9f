# A `run` or `import` whose first node failed never finished

- **Showed.** The first node of an `import` lost power just after the file had arrived. The service stayed `starting`, and `status` blamed three sound disks.
  So did a `run` whose first node rebooted or died within 0.2 s of the order, or whose first replica's process failed once. It said that the service would get its copies when it could.
- **Found by** the check of the promises, and a tester of the operator's tools.
- **Cause.** The order to found the group is kept only in the memory of one process. The command started over only if its call had failed.
- **Fix.** The command goes on watching. If that process or its node is gone, no replica tells of a program that has run, and both other nodes answer that they have stored no epoch, it removes the service
  and starts over under a new id (`control/src/client/false_starts.rs`). Each commit is on one of those two, so nobody has had an answer. If the command has ended too, `status` says what has happened, and what to do.
  An import's file is now also synced before its node says that it has it. That was found by review, and has no test.
- **Test.** `life::false_starts::*`, `life::exports::an_import_goes_on_*`, `life::exports::status_says_that_an_import_was_cut_short_*`.
- **Cost.** 2 s, and for `import` a second upload. A service that named no address may get another. Reports have two more fields; a node of an earlier release that reboots is waited for as before.
- **Left.** A second fault can still leave it waiting, with `status` saying for whom. If the founder dies and its only backup is wiped, before the command or a control daemon has seen the program run, the command starts over as well.
- **Weighed.** A stored order could found a second group from a disk that is rolled back. An order that the daemon repeats could start an imported program afresh, if its store was set aside meanwhile.
