# A restart waited seconds for a core
Area: Commands and control

- **Found by** [an independent check](../runs/checks-of-backups-and-rollouts.md), by a model.
- **Showed.** A process with 250 MB ended 3.7 and 5.8 s after its crash, and its restart waited for that.
- **Cause.** The service keeps [a core](../decisions/core-dumps.md) that Linux would not have written, and that was bounded only in size.
- **Fix.** It is cut short a second after the crash, once it has 32 MiB. Stacks come first, and that floor keeps a failover or a pause from costing them. With `--cpus 0.1`, the end came after 6.2 s, where it had taken 38.7.
- **Test.** `dumps::a_core_that_is_slow_to_write_*`.
- **Cost.** A kept core has less of a large heap. For all of it, raise the program's own limit: that core is never cut for time, and the process waits for it as on Linux.
- **Open.** With under a fifth of a core, those 32 MiB take over 3 s.
- **Tried and undone.** A floor of only the stacks and the mappings of up to 256 KiB ended the process after about 2 s at `--cpus 0.1`, where it took 6.3.
  An independent check, by a model, then got a core of Python in which a debugger found 5 of 10 libraries and no stack. The loader's entries for what `dlopen` has loaded lie in the heap.
- **To try.** That floor, with the pages that the loader's list runs through.
