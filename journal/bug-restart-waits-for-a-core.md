# A restart waited seconds for a core

- **Found by** [an independent check](checks-of-backups-and-rollouts.md), by a model.
- **Showed.** A process with 250 MB ended 3.7 and 5.8 s after its crash, and its restart waited for that.
- **Cause.** The service keeps [a core](core-dumps.md) that Linux would not have written, and that was bounded only in size.
- **Fix.** It is cut short a second after the crash, once it has 32 MiB. Stacks come first, and that floor keeps a failover or a pause from costing them. With `--cpus 0.1`, the end came after 6.2 s, where it had taken 38.7.
- **Test.** `dumps::a_core_that_is_slow_to_write_*`.
- **Cost.** A kept core has less of a large heap. For all of it, raise the program's own limit: that core is never cut for time, and the process waits for it as on Linux.
- **Later.** With under a fifth of a core, those 32 MiB took over 3 s. The floor is now the stacks and the mappings of up to 256 KiB, which a debugger needs to read them.
  With `--cpus 0.1` the end comes after about 2 s, where it took 6.3. The test now asks for a core of under 32 MiB that shows every stack.
- **Left.** A process whose stacks and small mappings have tens of megabytes still needs over 3 s with so little CPU.
