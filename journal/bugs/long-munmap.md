# One large `munmap` failed the sandbox
Area: The kernel and memory

- **Found by** an independent check of memory and files, by a model.
- **Showed.** A server freed a pool of 32,000 guarded stacks, 1.9 GB, with one call. Two primaries in turn stepped down with "a request takes too long", and the client waited 7 s. `MADV_DONTNEED` did the same.
- **Cause.** The kernel zeroed each area by itself. Each covered part of a granule, so the image copied every page for undo. And the supervisor took any request of 2 s for a lie.
- **Fix.**
  - Neighbours are zeroed together, so whole granules go without a copy.
  - `munmap`, `madvise` and `mprotect` pause after 256 areas or 256 MB. `mmap`, `mremap` and `brk` first make way in such steps, and hold the process's other threads back meanwhile.
    Unmapping pauses only from state version 5 on, since a kernel of 0.4 would begin the range again, and could unmap what another thread had mapped there since.
  - A `fork` copies a map of over 2,048 areas in steps, and `exit` and `execve` leave one to be dropped in steps. Until then its records belong to no space.
  - The supervisor serves a request in slices of 10 ms, with its replica's other work in between. The rule on time is gone. A request may still have only 1 MB before its last message, as an honest kernel's does.
  - After a log's overrun, unmapping and charging looked at every page of each mapping: 16 million for a sparse heap. They now look at those that a scan finds, or that have memory.
  - Hot pages count towards no epoch's size, and had only a bound for each process. All together now have one of 64 MB.
- **Tests.** The sandbox's `multiplying::epochs_are_cut_*`; `many_areas.c`; `a_request_of_much_honest_work_is_served_in_slices` and `the_hot_pages_of_many_spaces_have_one_bound`, in `sandbox`.
- **Runs.** The pool is freed in 1.2 s on a loaded machine, with no failover. With 400,000 areas, the steps of `munmap` alone still left a cut waiting 2.7 s for a fork or an exit. With those in steps too, none waited a second.
- **Cost.** A fork with over 2,048 areas takes longer, since epochs are cut in between. A kernel that the program has taken over can now keep its own replica busy for longer. The replica answers its peers meanwhile.
- **In vain.** Charging after an overrun first used a scan too. A scan protects what it finds, which is only safe while no thread runs.

## What the steps broke

Found by an independent check of this fix, by a model.

- **A child missed a handled `SIGTERM` to its group,** in 12 to 16 of 20 forks of 10,000 areas, against 1 in 0.4. A paused call defers handlers. A fork now starts over after the handler, as on Linux. Signals of timers, children and runtimes still wait, or a long fork might never end. Test: `a_long_fork_lets_no_child_miss_*`.
- **One call took over 4 s beside 16 busy processes,** since each step waits for a round of them. An untouched reservation of 32 GB took 128 steps. It now takes only as many as the memory in use could fill, which has no test.
- **Open.** A call over 30,000 areas still takes 3.5 to 4.2 s there, against 0.1 s. To try: let a paused thread keep its turn until its slice is used.
