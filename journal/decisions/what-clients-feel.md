# Timing what clients feel
Area: Operating and security

**In short.** The primary times a sample of requests by stage, and divides each wait among its causes.

**The problem.** A server that took 200 ms a request showed no time over 10 ms in `top` or `status`. At 4,000 requests a second, clients had a p99 of 9.9 ms,
and `hold_seconds`, which the manual called the one that clients feel, had 2.9. A service at its own `--cpus` was reported as an overloaded machine.

All figures are from a development build, on four shared virtual cores with all machines of a local cluster. Each is one run.

## Where to time

| Option | |
|---|---|
| In the primary alone, by packets' sequence numbers | It can't tell unread from being served, nor which pipelined request a packet answers. Not built. |
| In the kernel alone | A starved kernel says nothing, just when it matters. It also lacks the gateway's time and the cut's. Not built. |
| **The primary picks and keeps the sample, and TCP reports reads and writes** (built) | The primary knows a request's age whatever the kernel does. The reports ride on messages that go anyway. |

A read or write has no fresh time, since the clock costs a host call. So TCP's reports have none, and the runtime reads the clock only when there is one.

## Which write is the answer

"The first write after the read" is wrong for a batch that is answered one by one, and for a program that reads on before it answers.
Counting requests against writes is right for both, and drifts without bound for a program that merges answers, or for messages that need none.
So the count within one read is always used, and ends at the next read. The count across reads is used only while a connection shows writes that follow each other with no read between.

| Python server, one pipelined connection or UDP, Poisson arrivals | Client's p50, p99 (ms) | `why` |
|---|---|---|
| sleeps 50 ms for each line | 87.4, 197.8 | 87.1, 197.5 |
| asyncio, 200 ms for each, 12 at once | 203.0, 208.4 | 202.6, 208.0 |
| waits 30 ms for another server, which `why` named | 43.9, 153.3 | 43.5, 153.0 |
| UDP, computes for 20 ms | 36.4, 140.7 | 36.1, 140.4 |

| `dispatch` under `understudy load` | `load` | `why` |
|---|---|---|
| workers, 4,000 a second | 3.3, 7.6 | 2.7, 7.3 |
| pool | 3.1, 7.3 | 2.5, 5.6 |
| threads | 4.5, 11.0 | 3.5, 8.7 |
| forks | 6.9, 48.4 | 5.1, 18.8 |
| select, overloaded | 68, 2,343 | 59, 2,352 |
| backups 30 ms away | 36.7, 44.8 | 35.8, 43.3 |
| flushes of 20 ms; of 400 | 36.0, 47.6; 649, 874 | 34.3, 45.8; 643, 869 |

The medians' gap, mostly 0.6 to 1.8 ms, is what lies outside: the gateway's batches, the path, and the load's own lateness. Those were not timed apart. `why` covered only the last 10 of 12 s, which may explain the forking server's p99: its first seconds have the forks.
A gateway dates a fresh packet by its last look at the queue, up to 50 ms early, so that wait counts only for replays and standstills.

## The cost

About 400 requests a second are timed, at random gaps, and each stands for those passed over. In a profile of the primary's node at 4,000 a second, the timing's functions had 297 of 59,569 samples: 0.5%.
Two fifths of that was taking an empty list after each system call, which is now one comparison. What was inlined into other functions is not in that figure.

## Wrong guesses about causes

- **The last window's share of lost time, for the whole wait.** Beside 16 busy loops, a backlog of 5 s that was worked off after they had ended was "77% the program". With the sums over each request's life it is 94% the cores.
- **A limit that shows in 8 of the last 32 windows.** The first report of overload came sooner than that, and blamed the machine. Now the time lost to each is compared.
- **The flush time that peers tell.** It goes in steps of 25 ms, so flushes of 20 ms were blamed on the backups. The primary's own disk now fills in, and they are 87% the disks'.
- **Run queues and stolen time alone.** A machine that was frozen for 70% of the time showed in neither, and was "53% gathering and cuts". With the daemon's measure of standstills it is 57% the cores.
- **For an unread request, what the last reader waits for.** With a thread for each connection, half of the looks found it waiting for its own client. Ready threads now count first.
- A request of 199 ms that `load` never saw was probably of its final read-back: `why` showed none when it was asked during the load.
