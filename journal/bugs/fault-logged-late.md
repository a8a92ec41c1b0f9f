# A write could be missed if its page's fault was logged after its window had closed
Area: The kernel and memory

- **Found by** an independent check by a model, which read the write tracking beside Linux's way through a fault. No running program has shown it.
- **Cause.** At the first write to a shared page, Linux lets go of the mapping's lock before it counts and logs the fault. So an unmapping can return first, and we then read logs that lack the page.
  The faulting thread has written nothing yet. But another may have, with no fault of its own. That write was shipped only when the page was next written, and an eviction dropped it.
  A small C program saw such a late count once in 97,000 unmappings that each raced with a faulting thread. The other thread's write must then fall within about a microsecond too.
- **Fix.** In a process with several carriers, live pages are made read-only and scanned before they are unmapped (`sandbox/src/memory/tracking.rs`). Private pages are counted under the lock.
- **Test.** `unlogged::a_write_that_no_log_shows_yet_outlasts_its_window` stands in for the race with a write from outside. It failed three times of three without the fix.
- **Cost.** A call and a scan for each such unmapping, but none for memory that the program is freeing.
- **Not taken.** Comparing every page of the closed window needs no call, and would cost half a millisecond for each granule that a restored program opens again.

## What else that check tried

It read the second scan, comparing in place, the pool's patching, spilled frames and warm sandboxes, and found nothing more.
A program with four threads kept a sum for each of 12,000 private and shared pages, and mixed scattered and whole writes with `fork`, `mremap`, `madvise`, `mprotect`, `MAP_FIXED`, `read` and `sidt`.
All sums were right in eight runs with a restore every 15 to 1,500 ms, and in a minute on a cluster with three crashes, three pauses and a power cut.
