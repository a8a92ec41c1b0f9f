# An overloaded server's threads let aborted writes undo newer ones
Area: The kernel and memory

- **Showed.** A server in C has a thread for each connection, and one mutex. It fell 8 s behind on full cores, under faults. Twenty clients reset a connection after 1 s, and opened another. They found 67 old versions, among 368 resets.
- **Found by** [an independent check of the promises](../runs/checks-of-0.4-promises.md#the-last-check), by a model.
- **Not the order of input.** Of the 30 that were recorded, 17 had been acknowledged before the newer write was sent, by up to 3.3 s. The other 13 were reset before any ACK. Redis, under the same faults, had none among 59 resets. And it takes no fault:

| With no fault, and 10,000 to 12,000 requests a second from patient clients | Cores busy | Old versions, among so many resets |
|---|---|---|
| 4f13040d with `--cpus 0.1` | 66%, 93% | 126 of 269; 117 of 252 |
| Release 0.3 with `--cpus 0.1` | 72%, 81% | 2 of 441; 0 of 418 |
| 120 µs for each request, clients that give up after 1 s | 97% | 90 of 185. On Linux nobody had to give up |
| The same, and they give up after 0.2 s | 66% | 1 of 345. On Linux 10 of 762 |

Each is one run of a release build, on four shared cores. Release 0.3 gave those clients 454 and 253 answers, and 4f13040d about 1,550, so it had far fewer newer writes to undo. Whether 0.4 is worse for each of those was not settled.

## Causes and fixes

A later check of the clients' record, by a model, had the server note when each write was accepted, began, was read and got the lock. That gave the first two causes. The others showed in the same notes once those were mended.

| Cause | Fix | Test, in the sandbox's `turns::` |
|---|---|---|
| A lock's woken sleeper went last, and its waker took the lock again. Only a second loss stopped the waker, and never one in another process. A loser went to the back. | One that has waited 10 ms is the *heir*. Its waker's turn ends, and no turn begins before its own. The wakers then go on in order. | `*_that_slept_long_on_*` |
| A new process counted as the briefest sleeper, unless eight were in line. So it passed a crowd of older children, and any that had been woken with input. | It passes only those that have no request: their input has ended, or a barrier woke them. | `new_processes_begin_in_order`, `a_new_process_passes_none_*`; `line.rs` |
| By reading: a busy process, as for a pooled connection, passed requests of any age. So did a forking parent, which let the line grow. | It passes only those that came under 0.1 s before it was woken. The computing threads' queue has that bound too. | `line.rs`, but none for that queue |
| A thread waited a second for its turn, slept briefly on the lock, and then stood behind all who had come in that second. | The wait for the turn counts towards the 10 ms. | `a_brief_sleep_on_a_lock_*` |
| Turns went by the clock. A thread that the CPU limit froze passed for computing, and lost its place. | A turn that is over is measured first, and goes on until the thread has had 1 ms of CPU. | `charges::a_freeze_costs_no_thread_its_turn` |
| By reading: a cut put the waker before its heir, or let others in before an heir that it had stopped. | The heir stays first. | none |

The tests judge order on one CPU. With more, the host decides some of it.

**Other waits.** File locks had the mutex's mistake, and have its fix. System V's semaphores are handed over in the kernel, and now get the next turn too. Condition variables and POSIX semaphores are futexes.
`accept` hands out connections in order, whoever takes them. A token in a pipe can still be taken back by its writer ahead of the reader that it woke.

**Tried.** With only the first three fixes, 13 of 398 writes still ran after a newer one with a mutex, and 18 of 336 with no lock. Before, it was 54 of 272 and 44 of 153 with a mutex.
The fifth fix left 2 of 267 and 11 of 248 with a mutex, and 2 of 126 with none. The sixth left 12 of 175 and 2 of 436, which led to the fourth. Those runs had 0.1 cores.

**Not built.** A loser could keep its ticket. But the kernel can't tell a loser from a worker that has had its token and wants another, which would then starve the rest.
Nor must an heir have sleepers behind it: the last of a line needs its place as much.

## Against Linux

One server in C has four forms, with 120 µs of work for each request under one mutex. Prefork has 100 workers. 32 patient connections send at a fixed rate, and 20 clients reset after 0.25 s and write again.
Linux runs it in a control group with the same quota and period. Development builds ran with three nodes and their clients on three cores of a Xeon, whose idle time went to compilers, so rates vary by a third from run to run.

Each cell is one run of 8 s, or of 3 s in Linux's last column. It has the load as a share of that row's highest rate, the confirmed writes that clients saw undone, the resets, and in brackets all writes that ran after a newer one.

| Server | `--cpus` | On | Most answers a second | Below that | Above it | Far above it |
|---|---|---|---|---|---|---|
| Threaded | 0.3 | Linux | 2,102 | 74%: 0 of 0 (0) | 107%: 45 of 140 (61) | 171%: 4 of 90 (18) |
| Threaded | 0.3 | **now** | 1,109 | 69%: 0 of 0 (0) | 103%: 0 of 53 (0) | 171%: 0 of 3 (0) |
| Threaded | 0.3 | before | 766 |  |  | 248%: 4 of 436 (98) |
| Threaded | none | Linux | 7,339 | 79%: 0 of 0 (0) | 114%: 23 of 73 (28) | 164%: 6 of 43 (13) |
| Threaded | none | **now** | 4,534 | 79%: 0 of 0 (0) | 119%: 0 of 0 (0) | 165%: 0 of 0 (0) |
| Threaded | none | before | 2,992 |  |  | 251%: 8 of 41 (8) |
| Forking | 0.3 | Linux | 1,707 | 88%: 0 of 0 (0) | 128%: 30 of 340 (143) | 211%: 1 of 125 (25) |
| Forking | 0.3 | **now** | 587 | 73%: 0 of 1 (0) | 110%: 0 of 267 (0) | 324%: 0 of 283 (0) |
| Forking | 0.3 | before | 356 |  |  | 534%: 0 of 390 (6) |
| Forking | none | Linux | 7,838 | 71%: 0 of 0 (0) | 102%: 9 of 31 (10) | 153%: 6 of 35 (10) |
| Forking | none | **now** | 2,292 | 80%: 0 of 33 (0) | 120%: 0 of 181 (0) | 327%: 0 of 1 (0) |
| Forking | none | before | 2,913 |  |  | 257%: 25 of 103 (37) |
| Prefork | 0.3 | Linux | 2,112 | 86%: 0 of 0 (0) | 124%: 42 of 304 (110) | 170%: 5 of 106 (24) |
| Prefork | 0.3 | **now** | 590 | 72%: 0 of 0 (0) | 107%: 2 of 130 (12) | 322%: 0 of 262 (4) |
| Prefork | 0.3 | before | 854 |  |  | 222%: 24 of 390 (130) |
| Prefork | none | Linux | 8,011 | 72%: 0 of 0 (0) | 104%: 14 of 43 (14) | 150%: 7 of 60 (20) |
| Prefork | none | **now** | 1,695 | 69%: 0 of 0 (0) | 103%: 0 of 0 (0) | 442%: 0 of 4 (0) |
| Prefork | none | before | 3,585 |  |  | 209%: 12 of 44 (12) |
| Event loop | 0.3 | Linux | 2,498 | 90%: 0 of 0 (0) | 130%: 0 of 527 (0) | 144%: 0 of 125 (0) |
| Event loop | 0.3 | **now** | 1,472 | 80%: 0 of 177 (0) | 120%: 0 of 51 (0) | 129%: 0 of 52 (0) |
| Event loop | 0.3 | before | 1,808 |  |  | 105%: 0 of 75 (0) |
| Event loop | none | Linux | 8,188 | 87%: 0 of 0 (0) | 126%: 0 of 529 (0) | 147%: 0 of 131 (0) |
| Event loop | none | **now** | 4,730 | 77%: 0 of 0 (0) | 116%: 0 of 53 (0) | 159%: 0 of 50 (0) |
| Event loop | none | before | 6,749 |  |  | 111%: 0 of 52 (0) |

Where every newer write timed out too, none could be seen undone, and the brackets say more. A second cluster shared the cores during most of the event loop's runs with the fix.

The other runs, with no limit unless it is given. Those of the first two rows are the ones that shared cores with the event loop's.

| By turns: answers a second, and undone writes of so many resets | Before | Now |
|---|---|---|
| Forking, 7,500 requests a second | 581; 24 of 364 | 1,488; 0 of 175 |
| Forking, 1,900, with 0.3 cores | 233; 0 of 283 | 479; 0 of 264 |
| Prefork, 7,500 | 2,248; 16 of 93. 2,632; 19 of 88 | 3,092; 0 of 0. 2,395; 4 of 65 |
| Threaded, 7,500 | 3,949; 1 of 8. 4,110; 3 of 16 | 4,348; 0 of 0. 3,931; 1 of 1 |

Twelve earlier runs of the threaded and forking forms had no late write among 264 resets. They took the highest rate from 3 s, which put it too low.

## Cost

- **Answers.** By turns, none beyond the noise. In the large table, whose rows were minutes apart, prefork lost three tenths to a half, the threaded form gained about half, and the event loop, which these rules do not touch, lost up to three tenths. A lock with long sleepers costs a switch for each unlock until they are gone.
- A busy process now waits behind a crowd that has requests, as on Linux. Only the turns of a crowd that is leaving are still shared with it.
- An idle worker that a futex wakes takes its waker's CPU. What that costs stock servers was not measured.

## What is left

Prefork with 0.3 cores undid 2 writes, and with several carriers 5 more were undone. Those were not traced. By reading, a thread that runs on another CPU can take the lock before the heir, who then goes to the back, as on Linux.
Our highest rate is a fifth to two thirds of Linux's here, so the same load overloads us sooner. A process that reads a request and acts only at the end of its input may be passed.
An independent check, by a model, ran such a forking server while a crowd of 800 left. It had 17 writes undone among 180 resets, against none in 0.4, and 10 among 12 on Linux.
**In vain:** to count a process as having a request while its connection's last bytes have had no answer. Runs then had 6 or 7 undone, and 6 without that. So its looking as if it were leaving is not the cause, or not the only one.

## Heirs starved every other thread

An independent check, by a model, let 4,000 threads queue on one mutex, with 0.8 ms of work each. A client that needed no lock waited 4.2 s, against 0.02 s in 0.4.
After a second in which only heirs have run, the next now lines up behind everyone. A newcomer can then take the lock first, as it always can on Linux. Test: `a_locks_sleepers_do_not_all_go_before_*`.
