# Each small read of a unix stream took as long as its queue
Area: The kernel and memory

- **Showed.** 8 MB in reads of 100 bytes took 19 s, where Linux takes 0.03.
- **Found by** an independent check of system calls.
- **Cause.** A read asked for all that was queued, and all that is asked for is [checked](stray-write.md).
- **Fix.** It asks for what fits (`kernel/src/net/inbox.rs`).
- **Test.** `turns::a_small_read_costs_no_more_for_a_long_queue`, in `sandbox`.
- **Cost.** None.
