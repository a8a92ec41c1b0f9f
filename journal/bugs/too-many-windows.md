# Writes all over a sparse mapped file take seconds, every time
Area: The kernel and memory

- **Showed.** A server kept 60,000 scattered entries in a mapped file of 1 GB. To read a byte of each page took 5 to 17 s each time, and 8 ms on Linux. Touching 45,000 mapped files took 3.6 s, and 30,000 took 0.02 s. Nothing was lost.
- **Found by** an independent check of the core.
- **Cause.** So that a write to a hole counts against `--disk`, each hole and each run of data gets a window of its own (`kernel/src/fs/space.rs`). A window is a mapping on the host, which allows 65,530.
  At 32,000 we close all of a process's windows (`sandbox/src/memory/paging.rs`), and each comes back by a fault.
- **Fix,** for reads. Where 2 MB have four runs of data or more, a read gets one read-only window across them all. A write cuts its own run out of that. The test's second scan takes 5 ms.
- **Cost.** A page there that is read and then written faults twice.
- **Open.** Writes. One to each of 60,000 runs took 5.6 s. After `fallocate` there is one run.
- **Tests.** `mapped_files::a_scan_of_*`, and `stores_among_many_holes_*` in `file_contents.c`. `open_bugs::writes_all_over_a_mapped_file_*` is expected to fail.
- **Weighed, and not built.** Closing only some windows: a pass in order would still find few of them open. A writable window across holes: a store to a hole that had been read would not fault, so it could not get `SIGBUS` on a full disk. Allocating the small holes: a program would be charged for pages that it never wrote.
