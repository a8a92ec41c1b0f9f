# The trap, and what it costs
Area: Running a program

- **Problem.** Every system call must reach the supervisor, by code that the program can jump into.
- **Choice.** Raise a signal with seccomp, and wait for the supervisor in a seccomp notification.
- **Result.** A null call costs 5-6 µs against 0.1 natively, which misses the aim of 4.

Every call of the program has to reach the supervisor, and the program can jump into whatever code takes
it there. All figures are from a shared 32-core virtual machine that was busy, unless it says otherwise.

**The road.** seccomp raises SIGSYS, the stub's handler waits in a seccomp notification, and the supervisor
rewrites the signal frame in shared memory. Faults and kicks take the same road. A null call costs 5.1-6.3 µs
against 0.09-0.15 natively, so the aim of 4 µs was missed. A profile puts nearly half in the host's two context
switches, and under a tenth in our code. The supervisor sleeps in `poll` on the listener itself, because
that wake-up stays on the same core. That is why `Sandbox::run` is a primary's only sleep, and takes the
event loop's descriptor, and not the other way round. A clock reading in our vDSO costs 0.2 µs.

**Host calls** (`mmap`, `clone`) are made by one more thread in each process, which has no stack, takes no
signals and reads its orders from a read-only page. Having a carrier make them would save a thread, but the
program can wreck a carrier, so that each `mmap` would need a timeout, and a timeout can't tell a hostile
program from a slow host. Only a kick needs one now, and it counts the carrier's own user time.

**Trapping `cpuid` was meant to be always on.** On an idle machine a call cost 16-18 µs with it and 6.2-6.9
without, presumably because the host writes a model-specific register at every context switch. Trapping `rdtsc`
cost nothing that showed (6.1-6.6 without). So `cpuid` is trapped only on a machine that has more features than
the service was promised, and a fleet of like machines never pays.

**Sleepers.** The host walks one list of waiting threads at every trap. Threads of the program are not in it,
since they are only registers and at most four carriers a process run them. Processes were: beside 1, 50
and 250 sleeping ones a call cost 6, 9 and 19 µs. Now all but the last 32 used get SIGSTOP, which takes them
off the list: 7, 8 and 9 µs beside 1, 50 and 400. That meant giving up `WAIT_KILLABLE_RECV`, which had also
left one thread of each sandbox counting towards the load average, and kept a cgroup from freezing.

**A thread that computes** is resumed on the supervisor's core like any other, and requests queue behind it:
a spinning shell beside `dispatch` took p50 from 0.2 to 2.3 ms. Three remedies were tried, on a machine with
more runnable threads than cores, with Redis at 4,000 requests/s beside the spinner:

| | p50, ms | p99, ms |
|---|---|---|
| nothing (seven runs) | 1.9-4.7 | 10-59 |
| bar the thread from the supervisor's core (three) | 7.8-14 | 59-105 |
| the same, with `SCHED_BATCH` (three) | 9.3-21 | 72-114 |
| let the host look for an idle core (four) | 2.0-4.4 | 7.5-70 |

Barring it is worse, probably since each cut then waits for it to get a turn on another busy core. The last is
kept, because it did no harm there and should help where cores are idle. That has not been measured.
