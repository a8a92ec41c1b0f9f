# A scan of a sparse mapped file takes seconds, every time

- **Showed.** A server kept 60,000 scattered entries in a mapped file of 1 GB. To read a byte of each page took 5 to 17 s each time, and 8 ms on Linux. Touching 45,000 mapped files took 3.6 s, and 30,000 took 0.02 s. Nothing was lost.
- **Found by** an independent check of the core.
- **Cause.** So that a write to a hole counts against `--disk`, each hole and each run of data gets a window of its own (`kernel/src/fs/space.rs`). A window is a mapping on the host, which allows 65,530.
  At 32,000 we close all of a process's windows (`sandbox/src/memory/paging.rs`), and each comes back by a fault.
- **Open.** All of it. After `fallocate`, that table's later scans take 0.02 s.
- **Test.** `open_bugs::a_scan_of_a_mapped_file_*` is expected to fail.
- **Weighed, and not built.** Closing only some windows: a scan in order would still find few of them open. One read-only window across holes and data: it mends reads, but each write splits it again.
