# When to cut an epoch, and who gets the supervisor
Area: Epochs

- **Problem.** With an epoch every 25 ms, an answer waits 12 ms on average before it is even shipped.
- **Choice.** Cut as soon as output waits, and remove what then saturated the supervisor.
- **Result.** Latency first rose to seconds, and fell to milliseconds once four causes were mended.

With 25 ms epochs every answer waits 12 ms on average before it is even shipped. The obvious cure is
to cut as soon as output waits. We did, with 8-byte deltas in place of whole pages, and latency got *worse*: p50 of
0.9-1.6 s for Redis at 4,000 requests/s on a busy Intel machine, and 2.5-4.7 s on a quiet AMD one. One thread, the
supervisor, serves traps, packets and cuts, and the program runs only in between. It was saturated, for four
reasons that we found one after another. Figures are from single runs; the final ones are in `docs/reference/performance.md`.

**1. Too many hot pages.** A page that is written again soon stays unprotected, and is compared with its twin at
every cut. We had assumed 0.06 µs for that, which holds only for a page in the core's own cache. We measured
0.9-2.4 µs. With a patience of 32 cuts, long epochs made every page look hot, which made epochs longer: 417 pages
compared for 64 changed, and 1 ms a cut. With a patience of 6 it was 67 for 30, and 79 µs. Between 8, 16 and 40
we saw no difference beyond the noise: at 40 a third fewer faults, and half as much again for each cut. It is 8.

**2. Trapping `rdtsc` costs at every context switch,** on some machines. We had measured it as free, on Intel. On AMD
a null call took 24 µs. A ping-pong between two processes on one core shows why:

| µs for a round trip | Intel | AMD |
|---|---|---|
| neither traps `rdtsc` | 2.8 | 6.3-7.6 |
| one does | 3.8 | 14.9-19.1 |
| both do | 3.2 | 6.3-6.5 |
| neither, on two cores | 42 | 55-67 |

Linux rewrites CR4 when the two differ, and we take it that the hypervisor steps in for that. So the supervisor now
gives up the counter too (`platform/src/counter.rs`), and reads the clock by a system call. A null call went to
13.8 µs there. Leaving `rdtsc` untrapped until the first failover would be faster still, but most services of a fleet
have moved at least once.

**3. Threads on several cores.** By the last row, waking another core costs as much as ten traps, and threads that
make calls all the time can't run side by side anyway. A second CPU is now used only when one thread has had the
first for 200 µs. With 2 and 3 together `dispatch` on AMD still fell behind (p50 1.2 s).

**4. Each trap waited behind a packet.** That was the real cause, and the last that we looked for. Requests arrive
one by one, each took a turn of the event loop (90 µs on AMD), and the loop served one trap for each turn. A program
that fell behind got no relief from batching. Now, after the loop has had the supervisor for some time, a busy
program gets it undisturbed for three times as long (about 2 ms at most), or until it is idle. That took `dispatch` on AMD
from p50 1,240 ms to 6.4, and p99 from 4,200 ms to 16.

A fixed share is a trade-off. Letting it grow to twelve whenever the program was still behind took p99 at an overload of
9,000 requests/s from 1.6-1.9 s to 0.09-0.26 s, but p99 at 4,000 from 9-11 ms to 15-18 (two runs each, busy machine). So
it grows only after eight shortfalls in a row.

**Background work.** During a `BGSAVE` the child faults without end, and took half of the supervisor: p99 276 ms. Threads
are now ranked (`sandbox/src/priority.rs`), and one that has neither blocked nor used the network for 1,000 traps gives way
to those that serve clients, but for a tenth of the time: p99 33 ms. The price is a slow save while the service is near its
limit: 33,000 keys of a million in 27 s, on a busy machine. Raising the allowance for pages that a child has merely read, from
half the image to all of it, did not show in that run, which never got so far. ([Later](background-work.md), the share was counted
otherwise.)

**The rule for cuts** (`node/src/process/pacing.rs`). Output is cut when the program goes idle, or after 500 µs if it
doesn't. If it came while an earlier epoch was in flight, cuts are 800 µs apart (`pacing.md`). Cuts take at most a quarter of a busy program's time, judged by
the shorter of the last two, so that one hiccup of the machine isn't paid for four times.

## Cheaper faults

This was written before [drafts](drafts.md) were built. That entry also corrects the figures for AMD above.

Redis takes 3-5 write faults a request, at about 16 µs each all told on the busy Intel machine. Measured alone:

| µs for a first write | Intel | AMD |
|---|---|---|
| asynchronous write protection, which needs a scan and gives no twin | 1.3 | 1.5-1.7 |
| SIGBUS, with the twin saved and the page opened by the handler itself | 3.7 | 6.8-7.2 |
| protecting a page again | 1.1-1.2 | 1.0-1.2 |

Opening pages in the stub would save about 6 of the 16 µs, but would hand the program a userfaultfd, and with it a
way to change memory unseen. Scanning gives no twin, and deltas, undo, `fork` and checkpoints all rest on having the
old page; it needs either a second copy of the heap or a private mapping that the supervisor can't reach by `memcpy`.
The second is the design to try next, with the faulting addresses taken from a software perf event in place of a scan.

## A second CPU, again

On the slowest machine that we had (AMD Zen 3), a trap of `dispatch` cost 32 µs and one of Redis 20. Its profile was full of
wake-ups and TLB flushes across cores. The rule above gave a second thread a CPU once the first had *held* one for 200 µs, which
under load is always. Now each trap of a serving thread, and the time that the supervisor spends elsewhere, doesn't count
towards that. On Intel, 64 connections with one request each got 15,700 and 15,200 answers a second, against 13,600 and 11,900.
Latency at 6,000 requests/s did not change beyond the noise.
