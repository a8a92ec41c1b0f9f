# A stopped process group that lost its parent stayed for ever
Area: The kernel and memory

- **Showed.** A parent ended while its child's group was stopped. Nothing continued it, and the service never ended.
- **Found by** an independent check of clients and real servers.
- **Cause.** Linux sends such a group `SIGHUP` and `SIGCONT`. We sent nothing.
- **Fix.** We send both (`kernel/src/task/orphans.rs`), except to a process in quarantine.
- **Test.** `syscalls::process::a_stopped_group_is_hung_up_on_when_it_becomes_an_orphan`.
- **Cost.** The end of a process that tied a group to its session takes one look through all processes.
- **Mended later.** `SIGTSTP`, `SIGTTIN` and `SIGTTOU` stopped such a group again, for ever. As on Linux they now do nothing there, unless they are caught. Test: `a_terminals_stop_signal_stops_no_orphaned_group`.
