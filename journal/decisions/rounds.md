# Rounds, with a period that follows the machine's load
Area: Epochs

- **Problem.** A full machine had p99 of 19 ms, and one service alone on idle cores had 12. The interval was three times a commit's time, up to 6 ms, and counted from the cut.
- **Choice.** A primary works in rounds: take the input, let the program finish, take what came meanwhile, cut. Rounds begin a period apart, which is the machine's busy share times 7 ms.
- **Result.** On a quiet machine, p99 of 11 ms when it is full and 5 to 6 alone. The targets of 10 and 3 are **missed**.

## Where a request waited

A trace noted each request's stamp at the gateway, its intake, and its epoch's cut, sending and commit. It takes a request for answered by the next cut, and ends at the commit.
Clients saw about 1 ms more at the median of a full machine, and 1.5 more at its worst service's p99.

There were two machines. *Quiet* is 32 idle cores of an AMD EPYC, with a release build and logs on its disk. *Noisy* is a like guest whose other cores were saturated by compilers,
so that all work took nearly twice as long. There logs were in memory, with flushes of 0.25 ms. Variants took turns every 0.4 s in one running cluster, since whole runs differed threefold.

| ms, threaded server at 4,000 a second | period | all | gathering | the program | cut | send | commit |
|---|---|---|---|---|---|---|---|
| Noisy, alone on three cores, before: median | 6.9 | 7.8 | 2.2 | 2.9 | 1.1 | 0.4 | 1.2 |
| The same, with rounds forced 1 ms apart | 1.3 | 3.2 | 0.7 | 1.0 | 0.3 | 0.1 | 0.9 |
| Quiet, full, rounds: median | 4.7 | 4.5 | 1.7 | 1.3 | 0.3 | 0.1 | 1.0 |
| around p99 | | 9.2 | 3.5 | 3.1 | 0.6 | 0.2 | 1.8 |
| Quiet, alone, rounds: median | 1.3 | 2.0 | 0.7 | 0.5 | 0.1 | 0.1 | 0.6 |
| around p99 | | 4.6 | 1.1 | 1.2 | 0.2 | 0.1 | 1.9 |

The old rule fed itself: a longer epoch is larger, takes longer to cut and commit, and so asks for a longer interval.

**The roofline** of p99 is a period, a run in a burst, a cut and a slow commit. Alone, the slow commit is two thirds of the target by itself, so no period reaches 3 ms.
On a full machine a millisecond less costs 0.16 cores a service. Cheaper requests and epochs shorten the period by themselves.

## The rule

- **The period** is the busy share times 7 ms, and at least 0.75 ms. Shorter rounds make the machine busier, so it steadies itself. Where twenty packets take over 7 ms to come, the share is of their time.
- **It counts from the intake.** A burst then lengthens nothing until the round outlasts it. Bursts decide p99, and are too rare to decide the CPU.
- **Input waits while the program runs,** and the cut waits for it to finish, for up to 10 ms. That shrinks for a program that never does.
- **A run of over 0.7 ms is followed by another intake.** The kernel is told not to save before that.
- **Closed loops.** A round waits for at most 0.3 of the requests that can be outstanding. At first that was one for each client, and bursts on 64 pipelined connections were taken for a closed loop:
  p90 was 15.8 ms against 12.5. Each client now counts for the most that it has sent in one epoch.

## What each part gains by itself

Quiet, three runs of 56 s in which seven variants took turns. These are the trace's times, over all eight services.

| | p50 | p99 | cores in all |
|---|---|---|---|
| **Rounds, and a home for the primary's thread** | 4.6, 4.8, 4.5 | 9.7, 9.8, 9.2 | 5.15, 5.24, 5.11 |
| No home, one carrier | 4.5, 4.8, 4.5 | 10.6, 11.1, 10.7 | 5.20, 5.52, 5.29 |
| The program bound to the home too | 4.5, 4.8, 4.4 | 9.2, 9.8, 9.6 | 5.04, 5.38, 5.20 |
| That, with the log's thread kept off the home | 4.6, 4.7, 4.5 | 9.2, 9.7, 9.2 | 5.10, 5.34, 5.17 |
| Bound, with no further intake | 5.2, 5.5, 5.3 | 9.8, 10.0, 9.7 | 4.98, 5.04, 4.89 |
| Bound, with a period of 2.5 ms | 3.5, 3.7, 3.5 | 8.2, 9.1, 8.5 | 6.45, 6.61, 6.41 |
| Bound, with time slices of 0.3 ms for replicas and logs | 4.5, 4.8, 4.6 | 9.4, 10.2, 9.6 | 5.28, 5.34, 5.12 |

Alone, a period of 0.6 ms gave p99 of 3.9 to 4.6 ms against 4.5 to 4.8, for 0.4 cores more. Three of the twelve samples there had 15 to 19 ms, which clients did not see; they may have met the load's start.

On the noisy machine the home mattered far more. Alone, p90 and p99 were 13 and 37 ms without it, and 8.6 and 15 with it. So a busy primary now has one on any machine.
With only its own thread bound, they were 7.1 and 14 with one carrier, 8.0 and 44 with more, and 6.2 and 12 with the program bound too.
Binding the program gained nothing on the quiet machine, so only the primary's thread is bound: a collection has all cores at once, where it used to wait three cuts to leave its home.

| Noisy, single runs, in requests a second | before | rounds |
|---|---|---|
| `redis-benchmark`, with 1, 2, 4, 16 and 50 clients | 544, 1,044, 1,799, 3,707, 6,031 | 670, 1,905, 2,481, 5,312, 7,280 |
| 256 clients: Redis, nginx, Tomcat, MariaDB | 13,436, 4,555, 1,649, 3,123 | 13,457, 3,289, 1,403, 3,455 |

The second column has other work's savings too. Native on one core is 3 to 5 times the last row: the primary's core is full, and no timing changes that.

## Event loops

nginx lost by rounds. A worker that runs for 1 ms counts as computing, so it was cut in the middle of its batch. Two mends were built, and took turns. The better one is in the product.

| | Requests a second |
|---|---|
| Neither | 3,301 |
| The kernel shows which running threads use the network | 3,769 |
| **A program that is awake with unread input has not finished** | 4,281 |
| Both | 4,240 |

## A crowd that waits for each answer

Further intakes joined 256 such clients into one convoy, so the program stood idle from each cut until their next requests came. A round now takes no further input once it has a third of at least 128.
Two runs of 3 s each, on eight cores of a quiet machine, in requests a second:

| | Redis | nginx | MariaDB |
|---|---|---|---|
| Native, on one core | 51,472, 46,304 | 11,999, 14,189 | 11,095, 9,149 |
| Further intakes as before | 19,728, 16,931 | 5,718, 6,512 | 4,153, 4,125 |
| **None beyond about a third** | 23,457, 23,438 | 6,463, 5,095 | 4,874, 4,917 |
| That, and an intake leaves what exceeds half of the crowd for the next round | 19,605, 17,434 | 4,959, 5,138 | 4,248, 4,390 |

Smaller rounds cost more for each request, since fewer share a page's fault. On three crowded cores, under our own load, Redis lost by it: 18,900 against 20,400.
Tomcat had 3,900 and 4,600 there after 10 s of warming up, against 26,600 natively. Its carriers took 0.7 cores, and its replicas about as much.

## A backlog, and the busiest connection

A server gives each connection equal turns, so after a stall new requests overtake the busiest connection's old ones. In a trial, new input waited up to 40 ms for a backlog that had just arisen.
After a stall of 150 ms, the old input had all been read at 33 to 53 ms, against 45 and 48. After a crash the longest wait was 18 to 98 ms more than the silence, against 49 to 67.
That is **within the noise**, for a service that takes under half of its core. By arithmetic the overtaking grows with that share, which was not measured. The trial is not in the product.
Feeding the replay in portions would be exact, but a successor takes any epoch for the end of a hold.

## What lost

- **Running the program beside its supervisor in every round,** on a second home or any idle core, and starting the next round before the send. Redis in a closed loop had 12,500 to 14,500 a second, against 14,550. Alone, p50 was 5.2 ms against 4.5.
- **A whole window for a program that has stopped reading,** with a window that doesn't shrink while little is on its way. A collection was cut about five times, and rounds alone had left six or seven.
  Java's p99 was 128 and 175 ms against 133 and 119 at 4,000 a second, on a machine that was short of memory, and 386 against 385 at 10,000. Cuts take 30% of that program's time in any case, since their cost goes by the page.

## What is left

- On the noisy machine a third of all wake-ups of backups, logs and gateways went to the waker's busy core while another was idle. A service stood behind other threads for 15% of the time: backups 4.9, gateways 3.6, checkpoints 2.1, etcd and control 1.8.
- Offered twice their most, three services on three noisy cores answered 84% of it, and the quiet one had p99 of 27 ms. Nothing failed over, and `status` said why.
