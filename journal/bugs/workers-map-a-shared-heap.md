# A failover stalled many workers that share a large heap
Area: The kernel and memory

- **Found by** an independent check of memory, by a model.
- **Showed.** 200 workers read 800 MB of shared memory. After a failover, and at their start, they waited 3 to 12 s.
- **Cause.** Each worker faulted for each 32 MB, one after another, and had every page of it write-protected. In a profile the cores were 60% idle: the time went to round trips, and a seventh of the busy time to protecting.
- **Fix.** Among more than eight processes, one that mostly reads a shared heap gets it read-only, which needs no protection, and at each fault as much again as it has.
  A write there opens that run again, watched (`sandbox/src/memory/runs.rs`).

| Longest wait across a failover; development build, four cores of a busy machine | Before | After |
|---|---|---|
| 200 readers, 800 MB | 3.2 s | 1.3 and 1.5 s |
| The same, beside other clusters on those cores | 6.5 s | 4.6 s |
| 200 readers, 2,000 MB | | 2.8 s |
| 200 that also write everywhere, 800 MB, beside another cluster | | 5.8 s |
| 32 of those, 2,000 MB, 4,000 requests a second, likewise | | 3.2 s, and caught up within 5 |

- **Tests.** `workers::reading_a_shared_heap_*` and `what_they_write_*`, in the sandbox's tests. The cluster's `workers::a_crowd_that_writes_*` is expected to fail: its 200 writers of 800 MB waited 2.6 s on four free cores, and 8.9 s beside processes that took 1.3 of them.
- **Cost.** A first write to a run that was read takes one more fault. A process may map twice what it needs.
- **In vain.** Doubling for writers too. The 200 then gave 540 answers a second in the first 5 s, against 1,290 without, in one run each.
- **Open.** Workers that write all over the heap stall as before. For readers the wait still grows with workers times heap, and can pass 3 s on a crowded machine. Untried: mapping shared memory in a warm sandbox.
- **The collapse of a forking server** [on full cores](../runs/checks-before-the-release.md#the-final-runs) may have had this cause or [the copies](workers-copy-their-table.md). That is not shown.
  In one later run, that server of 2 GB was alone in its cluster, with the development build and on those crowded cores. It waited 5.7 s after a crash, and then caught up.
- **Since then** [wide mappings](../decisions/wide-mappings.md) have replaced the read-only runs, and the test's writers waited 0.4 s on four free cores. In 20 runs on cores that other tests and builds
  shared, they waited 0.5 to 3.5 s, and over 3 s twice. Where that time went was not measured, so the test keeps its mark.
