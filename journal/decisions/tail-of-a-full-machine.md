# The last milliseconds of a full machine's p99
Area: Epochs

- **Problem.** `bench machine --duration 60s` had a worst p99 of 13.5 to 15.1 ms, where the target is 10. Ten seconds with small heaps had about 9.
- **Choice.** Rest far longer after a huge page that was slow. Where there is room, take further input after a shorter run, and rest between the slices that a backup applies.
- **Result.** In trials the last two gain 0.3 ms on a full machine and 1.1 ms alone. **Whole runs against the old version show no gain,** and may show a loss. No target is newly met.
- **Taken out again.** None of the three was shown to be free of stalls, so the code has none of them, nor the seek between granules.

All figures are from virtual machines with 32 idle cores of an AMD EPYC, with release builds, logs on the disk and the threaded server, unless something else is named. Each is one run.

**Method.** Commit 1f0b3c94 traces each round and keeps each request's wait. Its variants take turns of 100 ms in one running cluster.
Their order must be random: gateways gather by the last 100 ms, so in a fixed order a variant seemed to gain 0.8 ms, and later gained nothing.

## Which service, and when

**A wrong guess: the service of 2 GB.** Its p99 was 11.3 ms where the others had 11.2 to 11.5, and in another run 9.7 against 9.3 to 9.6. Its cuts take 0.07 ms longer.
A cut went through all granules between its first page and its last, and now seeks them when it compares. Patching still walks. That change was not measured by itself.

The tail belongs to stretches of time, in which all services are slow:

| p99 of the small services, ms, from second | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | Worst of the run |
|---|---|---|---|---|---|---|---|---|---|
| A new machine's first run | 12.0 | **15.4** | **14.5** | 11.3 | 10.0 | 9.9 | 9.9 | 10.3 | 11.6 |
| Another's, with huge pages put off until about 20 s, and no checkpoints | 15.5 | 12.7 | 8.3 | 9.0 | **14.2** | **15.8** | **13.1** | 9.9 | 14.0 |
| A second run, with no checkpoints | 9.8 | 8.8 | 9.2 | 9.2 | 9.4 | 9.7 | 9.7 | 9.2 | 9.7 |
| A fourth, with variants of the log's writes | **51.9** | **18.9** | 8.8 | 8.6 | 8.6 | 8.7 | 9.3 | 9.9 | 13.1 |

- **Huge pages.** The slow stretch moved with them. On a new machine, whose host has yet to find the memory, each replica's sixteen took about 120 ms in all.
  [The earlier rests](cold-rounds.md#huge-pages-were-gathered-all-at-once) left that a hundredth of the time, which is just what p99 sees.
  The rest now goes by the cube: 0.1 s after a page of 1 ms, and 30 s after one of 7. Such a replica goes without [their 4 to 6%](allocator.md) for up to eight minutes.
  **That this removes the stretch is inferred.** The one run on a new machine was spoiled by its host.
- **The first ten seconds after the fill.** In the last row a flush had p99 of 8 ms there, and then 1.5. In the second row it had 3.8 and 1.8, which explains only part. We suspect the log's new memory.
- **Checkpoints** add up to 1 ms from 30 to 57 s, when each small service writes its first, which is whole. Their threads took 4% of all CPU in a profile on a busy machine.

## What each variant gained by itself

| | Full, 200 MB each, 100 s: p50; p99, ms | Cores in all | Alone, 70 s: p99 | Cores |
|---|---|---|---|---|
| As it was | 4.8; 9.1 | 4.61 | 4.4 | 1.23 |
| **Further input after a run of 0.3 ms, not 0.7** | 4.6; 8.8 | 4.65 | 4.3 | 1.24 |
| **Slices 1 ms apart, and batches from 160 ms, not 200** | 4.8; 9.1 | 4.77 | 3.3 | 1.26 |
| Gateways gather requests half as long, and answers not at all | 4.6; 8.8 | 4.65 | 4.3 | 1.24 |
| A timer for each overdue commit | 4.8; 9.1 | 4.66 | 4.1 | 1.23 |
| All four | 4.4; 8.3 | 4.90 | 3.6 | 1.27 |

| Eight of 100 MB: p99, ms; cores in all | As it was | The slices | All four |
|---|---|---|---|
| Redis | 9.6; 4.21 | 9.6; 4.34 | 7.2; 4.46 |
| The forking server | 18.3; 6.20 | 17.3; 6.40 | 20.6; 6.51 |
| The threaded one at 500 a second | 8.7; 2.19 | 8.9; 2.22 | 8.6; 2.40 |

Those are over all services. The worst forking server had 402 ms in that run, which we did not follow up.

So slices rest only in a batch of 64 epochs or more, which a full machine doesn't have. The shorter run counts only while 30% of the machine is idle, and not for clients that await each answer.
Those conditions came after the trials. The gateways and the timer were left as they were.

| Also tried | |
|---|---|
| A period of 3.5 ms | p99 of 8.7 ms against 9.6, for 4% more CPU |
| A period of 7 ms, or of 26 requests in a burst | 0.50 cores a service, and p99 of 11.3 ms. Either target can be had on a good host, and not both. |
| A shorter period in a burst, for 24 requests | 9.3 against 9.6, which the fixed order can explain |
| Each epoch to both backups at once | 9.2 against 9.6, for 7% more CPU |
| Zeros and checkpoints in pieces of 64 kB; batches without their doubles | No gain, in a run that the slow disk disturbed. Alone, the small zeros had 4.3 against 4.1. |
| A period of 12 ms at 500 a second | 0.21 cores a service against 0.27, and p99 of 15.1 ms. The target of 0.155 is out of any period's reach. |

## Whole runs

`bench machine --duration 35s`, in turns. The new version is e8c689d0, which has other work's changes too, and a stale profile. No answer was wrong.

| | New | e60a4401 |
|---|---|---|
| Worst p99, ms | 222, 18.2, 25.2 | 13.9, 14.5, 36.2 |
| Cores a service | 0.82, 0.67, 0.75 | 0.67, 0.72, 0.76 |
| CPU that the host withheld, s | 135, 0.6, 3 | 4, 10, 24 |

This host was slower than those of the trials, where the old code took 0.60 cores. But the new version's two calm runs are worse than the old one's, and **we don't know why.**

## What is left of the CPU

A profile of the full machine beside compilers, in a build with no profile, in percent of the busy time. It is as flat as [before](cold-rounds.md#the-profile), and nothing was changed for it.

| | |
|---|---|
| The gateways' sending, with the clients' own TCP | 7.3 |
| The logs' writes and flushes | 5.5 |
| The program's page faults | 4.9 |
| The replicas' sending, a third of it for waking the other end | 3.9 |
| The program's clock calls and hand-overs | 3.0 |
| LZ4 | 2.1 |
| The replicas' copying of memory | 1.6 |
| Protecting pages | 1.2 |

## A script that lost its premise

With the backups' new timing, the simulator's `a_gateway_that_missed_a_rally_refuses_a_history_that_has_outgrown_its_record` found no primary.
The second gateway, which the script restarts so that it forgets, knew of later answers, and the replicas rightly held. The dead primary's last packets had been on their way at that restart.
Waiting after the restart changed nothing. The script now waits 10 ms before it.
