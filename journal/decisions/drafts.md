# Finding writes: traps, scans, or a log of faults
Area: Epochs

- **Problem.** Trapping the first write to each page kept the primary's one core busy.
- **Choice.** Let the host mark written pages in a private mapping, and scan only around the addresses in a log of faults.
- **Result.** Redis's p99 fell from 8-12 ms to 6-7. `dispatch` gained nothing on some machines.

At the reference load the primary's one core was 95% busy, so every hiccup became a queue. Redis took 3.5 write
traps a request beside 2.8 calls. A Java server and Redis's preload, which write far more pages, were hopeless on a
machine with slow traps. [The first design](shared-mapping.md) had never been measured against scanning.

Three designs were built in the real system.

| | how a write is found | what is compared |
|---|---|---|
| **Traps** | the image is mapped shared and protected, and the first write stops the thread | the page, with a twin saved then |
| **Scans** (064edde) | the image is mapped privately, the host marks written pages by itself, and each cut scans them all | the host's copy, or *draft*, with the image |
| **The log** | the same, but a perf event records the address of each fault, and a cut scans only around those | the same |

The log is only a hint of where to scan. The scan decides what was written, and protects it again. When the log's ring of
2,048 records is overrun, we can tell, and scan everything.

**Scans against the log.** `dispatch`, `memory`, on six cores of a busy Intel machine, three runs each in turn:

| ms | scans | the log |
|---|---|---|
| 200 MB, p50 | 1.56, 1.58, 1.65 | 0.96, 0.92, 1.32 |
| p99 | 2.8, 3.1, 3.2 | 2.2, 2.2, 2.4 |
| 2 GB, p50 | 3.4, 3.6, 4.2 | 1.30, 1.64, 1.39 |
| p99 | 9.9, 8.2, 8.3 | 2.2, 2.6, 2.4 |

**Traps against the log.** A quiet AMD machine with 32 cores, four benchmarks at a time, `memory`, three runs each in turn:

| ms | traps | the log |
|---|---|---|
| Redis, 500 MB, p50 | 4.3, 4.0, 3.2 | 2.4, 2.4, 2.3 |
| p99 | 11.7, 12.0, 8.3 | 6.2, 7.2, 6.2 |
| the whole run with its preload, in seconds | 93, 90, 92 | 44, 43, 43 |
| `dispatch`, 500 MB, p99 | 10.0, 10.0, 11.6 | 12.0, 12.7, 9.1 |
| Java, 300 MB, p99 | 3,439, 3,090, 3,183 | 233, 143, 150 |

So the log is the design for private memory. `dispatch`, which writes few pages for its calls, gains nothing. Traps remain
for memory that processes share, and for hosts that lack Linux 6.7 or refuse perf events; `doctor` says which a host has.

**The price.** Drafts are kept for their next write, up to a quarter of the image, so a primary holds up to 1.25 times the
program's memory. A system call reaches memory through `process_vm_readv`, at 2-3 µs in place of a copy. The pause
is longer, since more of the work falls into it. A host process now holds state until the next cut: before a
mapping is dropped, or a process forks, its threads are stopped and its drafts collected. And the memory limit can be
passed by one epoch, when a program writes pages that it had only read.

## Wrong guesses

- **"The traps are the cost."** The first version with drafts was *slower* for clients: Redis p50 1.8-1.9 ms against 1.4-1.6
  on an AMD machine. A profile showed 55% fewer traps and only 17% less time in them. Much of what a profile charges to a trap is
  a cold cache, and it is paid by whatever runs first. The profile is flat, at about 225 µs a request, of which
  each written page takes about 10.
- **"A timer costs half a trap."** Setting one that becomes the core's earliest takes 13-17 µs in these virtual machines, and we
  set 3,400-6,400 a second. The profiler hid that, because its own timer was always earlier. Drafts had added a timer, for looking
  at the log while a thread runs. Now a deadline that the next trap will meet gets no timer of its own, only a backstop 2 ms
  behind, unless a thread has lately run for 300 µs without a trap. Only then did drafts win.
- **"Reading the clock is free."** The supervisor has [given up `rdtsc`](epochs.md), so its 158,000 readings a second were system
  calls. One reading now serves a whole trap.
- **Our figures for AMD were too bad.** They came from builds with `lto = "off"`, which also stops inlining within a crate.
- **Another allocator, or a larger thread cache,** and **prefetching whole pages** before they are compared, changed nothing that
  showed above the noise. `mimalloc` was dropped for the memory that it would take in each of thousands of replicas.

Pages that two epochs in a row write are left unwatched and always compared (`sandbox/src/host/heat.rs`). That saves
a fault and a scan for each of them, but the gain was within the noise too.

`tests/sandbox/racing_memory.c` has threads, the kernel and the vDSO write the same pages across cuts, forks and failovers, under both
designs. It fails if overruns of the log are ignored.

**What it cost elsewhere.** At f5b7eaa, `dispatch` on Zen 3 had p50 of 5.8-6.8 ms against 3.7-5.6 before, and no better p99
(`docs/reference/performance.md`). Choosing traps for a program that writes few pages for its calls has not been tried. Whole-program optimization with one
unit of code gave about 4% more throughput for 3.6 times the build's time, and was left off.
