# Core dumps
Area: Running a program

**In short.** The kernel writes them in turns, as ordinary files of the service.

**The problem.** A program that crashed left only its signal's name. The host can't dump it, since the host's process is a carrier, with neither the program's threads nor its map.

**The kernel writes the core,** from a copy-on-write clone of the memory, [in turns](long-calls.md), so the service's other processes go on.
The core is an ordinary file of the service, so it is replicated, counts against the disk limit, and is fetched as any file is.

**Two files.** `core` is written as on Linux, within `RLIMIT_CORE`. But that limit is mostly 0, and the first crash is the one that an operator wants.
So the last crash is also kept in `/dev/last-core`: stacks first, only pages that were written, and at most 256 MiB or a quarter of the free disk. Workers that keep crashing get a tenth of the time for it.

**Rejected.** A kept clone of the memory would count against the memory limit just when the program starts again. A file on the node would be lost with the node, and would need its own requests.

**A running program** is dumped from a backup's committed copy, at an instant that is chosen [as for an export](backups.md). The first version read the primary's, as `cp` does, and so loaded the kernel's state a second time on the busiest machine.

**What a core costs.** [An independent check](../runs/checks-of-backups-and-rollouts.md) saw a process end 3.7 and 5.8 s after its crash, with cores of 250 MB. A forked worker keeps its locks meanwhile, so only 16 MiB of its core are kept, and the longest wait of that run fell to 1.5 s.
Any other is [cut short after a second](../bugs/restart-waits-for-a-core.md). Writing it after the process has ended would need a task with no process, and was not built.

**Tests.** `cores::*` in the sandbox's tests, and `dumps::*` in the cluster's.
