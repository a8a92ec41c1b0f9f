# A failover stalled many workers that share a large heap

- **Found by** an independent check of memory, by a model.
- **Showed.** 200 workers read 800 MB of shared memory. After a failover, and at their start, they waited 3 to 12 s.
- **Cause.** Each worker faulted for each 32 MB, one after another, and had every page of it write-protected. In a profile the cores were 60% idle: the time went to round trips, and a seventh of the busy time to protecting.
- **Fix.** Among more than eight processes, a fault in a shared heap opens as much again as that process has of it. One that mostly reads gets it read-only, which needs no protection.
  A write there opens that run again, watched (`sandbox/src/memory/runs.rs`).

FIGURES

- **Tests.** `workers::reading_a_shared_heap_*` and `what_they_write_*`, in the sandbox's tests.
- **Cost.** A first write to a run that was read takes one more fault. A process may map twice what it needs.
- **Open.** The wait still grows with workers times heap, and can pass 3 s at 2 GB or on a crowded machine. Untried: mapping shared memory in a warm sandbox.
- **The collapse of a forking server** [on full cores](checks-before-the-release.md#the-final-runs) may have had this cause or [the copies](bug-workers-copy-their-table.md). That is not shown.
