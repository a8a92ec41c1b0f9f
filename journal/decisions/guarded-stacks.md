# The kernel's stacks have the protection key
Area: Running a program

**The problem.** A [stray write](../bugs/stray-write.md) could hit a carrier's stack while another thread was in a call, and so change that call's result or the kernel's records.

**Why they had none.** The entry code pushed the flags before it took the kernel's rights, and the exit pushed them after it had given those up. And Linux before 6.12 writes a signal's frame with the thread's own rights, and kills it if that fails.

**The change.** The rights are now taken by instructions that change no flag, so `pushfq` can follow. The exit pops the flags straight from the carrier's record, and builds the frame for `iretq` there.
The same `wrpkru`s are made as before. A new carrier costs one more host call.

Whether a host can do it is tried in a child process, once for each supervisor. The child also checks that its rights come back after the handler, since it would run unguarded otherwise. A release's number would miss backports, and a try in the supervisor itself would be fatal where it fails.
No host before 6.12 was at hand, so the try has not been seen to fail.

**Cost.** A null call took 439 to 493 ns, and 481 to 505 ns in release 0.3: five alternating runs of test builds on a crowded Xeon, each the best of 2,000 batches. So none could be measured.
**Gain.** Under Redis, 8 kB of the kernel are in use and open to a store, where 152 kB were.

**What stays open.** The status page and each carrier's record of 1 KiB, which the entry code reads and writes before it has a free register for `wrpkru`.
A key that forbids only writes would not do for the record, since the registers are stored there first.

**Test.** The sandbox's `strays::a_stray_write_to_the_kernels_stacks_*`.
