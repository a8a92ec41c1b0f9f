# Processes that hand over to each other
Area: Epochs

- **Problem.** A server with a process for each connection fell behind for good on busy cores, with no fault: by 7 s after 8 s of `bench machine --program forks`.
- **Cause.** A process with a woken thread always got a CPU of its own, so each request woke an idle core, and up to four carriers fought for the kernel's lock.
  Running side by side, they also met at their semaphore. It is handed over in order, so from then on every request queued for it, and each hand-over waited for another idle core.
- **Choice.** Such a program is a *relay*. Its woken threads share one CPU, and its carriers keep to the supervisor's core.
- **Result.** 112 to 129 µs a request in the program's processes, where it took 287, and it keeps up.

All figures are single runs on three or four cores of an AMD virtual machine whose other cores were compiling, where everything took about 1.5 times as long as on a quiet one.

## The limit

A switch on one core takes about 4 µs, and one to an idle core 33 to 45. A request of this server needs about 50 µs of the kernel and the program, so it can't gain from a second core.
Linux wakes a futex's sleeper on an idle core whenever there is one. Only a seccomp notification hands over on the same core, and the host walks the list of all that wait for one. So affinity is the only way.

## What each step gained

64 connections at a bursty 4,000 a second, protected:

| | µs a request in the program | switches | p50 | p99 |
|---|---|---|---|---|
| Before | 287 | 2.4 | 1.4 s | 6.9 s |
| `--cpus 1`, on any core | 253 | 1.5 | 2.6 s | 8.2 s |
| One CPU on one core, with heirs first, judged by the mean turn | 112 | 1.5 | 30 ms | 1.9 s |
| Judged by each thread's usual turn, and with epochs in rounds | 129 | 1.7 | 14 ms | 225 ms |

One CPU alone is worse, since its hand-overs still go to idle cores, and now in series.

- **Who is a relay** (`runtime/src/relay.rs`). There must be 200 hand-overs a second. And either the threads take under half a core, or most hand-overs go to a lock's heir or to a thread that usually runs for under 150 µs.
  The mean turn was a bad judge: the first turns of new children and the waits for the kernel's lock both lengthen it, and so kept a program from the mode that would have shortened it.
- **Computing threads** are released from the core, so a child that saves or a collection runs beside the relay.
- **Heirs.** Every other turn went to the process that had waited longest, which then joined the lock's queue as fast as heirs left it. Now four heirs may go in a row.
- **Pins are lazy** (`platform/src/gathering.rs`). A carrier is pinned when it has run, and follows the supervisor the next time that it does. Walking a thousand processes in `/proc` at each move would take tens of milliseconds.

## A thousand processes

| 1,000 connections and one semaphore, asked for 4,000 a second | Answers a second, once each has its host process |
|---|---|
| Before, in the sandbox alone | 1,200 to 2,500 |
| The same, pinned by hand with `--cpus 1` | 2,100 to 3,400 |
| As a relay, protected | 2,500 to 3,400, and 4,000 to 6,300 with 600 connections |

The one core is then full. Of about 360 µs a request, the host's switches took 48, its faults on the kernel's own heap and code 40, the kernel with cold caches 95, and the primary 130, which counts the faults of each process and reads its pages out at every cut.

Three costs grew with the number of processes, and are gone. Each was 2 to 6% of a profile, and was not timed by itself.
- The choice of the briefest sleeper looked up every space in line. The line now holds what the choice needs.
- Finding a host process to share went through all processes, all ready spaces and all threads. It now looks at 64.
- Whichever carrier was last saved the state and read the mail, so in time the host mapped all of the kernel's heap in every process. Beyond 100 processes, one of them does that.

**Missed then,** and [mostly mended since](many-processes.md). The first 5 to 9 s, and as long after a crash, go to making host processes in series, at about 100 to 500 answers a second. A quarter of that is the host mapping pages around each first fault,
a quarter is switches between the supervisor and control threads, and the rest is flat. Collecting several processes at once on spare cores would take most of the primary's part off the relay's core. It was not built.
