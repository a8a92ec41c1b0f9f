# A founder that died as its service went live left it `starting` for good
Area: Disks and files

- **Showed.** The founder was killed, paused or rebooted, or the power failed, just as it launched the program. No primary was ever elected, and `run` failed after 120 s. No answer had been released.
- **Found by** an independent check of recovery, by a model.
- **Cause.** The record went live once the voters had the log. Only the founder had the program's files then, since the others fetched them when the first epoch named them.
  A live record can't start over, a replica [without the files doesn't stand](launch-without-files.md), and a rebooted founder has no vote until a primary gives it one.
- **Fix.** A voter that has no epoch has its daemon fetch and sync the files that the spec names, and reports that it waits for them (`replica-process/src/service/founding.rs`). The controller counts no such voter as a copy.
  The first try counts as progress however long it takes, since it may queue behind another service's fetch of the same file. After a failure only bytes count, so a member that can't get the files is replaced.
- **Test.** `first_files::*`. `base_files::only_a_replica_that_has_the_programs_files_*` took the founder for the node that had launched while the others lacked the files. It now asserts that none has.
- **Cost.** The program starts after the fetch, and not beside it. `run` waited for both before. Each member syncs once more, and its report changes once more.
- **Left.** A node of e60a440 neither fetches early nor says so, and counts as a copy as it did. So the window stays open until the service's nodes and the control daemons are upgraded.
