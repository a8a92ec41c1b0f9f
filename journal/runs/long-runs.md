# Long runs of the campaign, the simulator and the soak
Area: Tests and upkeep

- **Problem.** None had run whole since the redesigns of failover, delivery and groups of five, and 800,000 seeds would take 15 hours of one core.
- **Choice.** Run them all early, with fresh seeds, and again on the release. Make the simulator cheaper without checking less.

## A cheaper simulator

Its profile is flat: `memmove` had 9%, `memcmp` of nodes' names 8%, the allocator about 10%, and no function of ours over 2.3%. So nothing would make it several times quicker.
Processes and gateways are now boxed, since each event moved one out and back, and the heap is `mimalloc`'s. `scripts/build-simulator` links it as one unit, for the machine's own processor, by a profile of 84 seeds.

Together that took 200 seeds from 11.2 s of CPU, in a release build without LTO, to 6.5 s, with the same output byte for byte. The parts were not timed one by one.
A seed now takes 27 to 35 ms, or 55 with five replicas.

## The early runs

All ran on one virtual machine with 32 cores of an AMD EPYC, which other work kept full. Nodes' disks were in memory, and the builds had neither LTO nor a profile.
None showed a loss, a wrong answer or a reset.

| Campaign, on eight cores | Commit | First seed | Faults | Rounds with a stall | Longest, s |
|---|---|---|---|---|---|
| Full size | e60a4401 | 810800 | 41 | 4 of 4 | 5.4 |
| Four rounds at a time | e60a4401 | 811000 | 101 | 3 of 4 | 16.1 |
| Three at a time | e60a4401 | 811100 | 587 | 7 of 23 | 7.9 |
| Two, as by default | 40aa77cc, with changes under way | 812000 | 233 | 0 of 9 | 2.1 |

We had guessed that a round mostly waits, and that more would fit. But three take 7 of 8 cores. Primaries were then also moved for no fault, since a machine seemed short of cores for a moment.
A round of full size took 12 GB of nodes' disks and 2 GB of record, and we stopped the fifth when the host ran out of memory. We read about half of the stalls, and found three kinds:

- **Redis closes a connection late,** for as long as its child saves, while it answers every request within 0.2 s. That is [known](../bugs/close-behind-a-child.md), and showed in each round of full size.
- **A backlog on full cores,** also [known](../bugs/backlog-after-outage.md). After a power cut the first answer came in 2 s, and the last old request's 1 to 4 s later. The threaded Python store fell behind on its busiest connection with no fault at all.
- **Node works off an overload one connection at a time,** so that another hears nothing for 5 to 8 s, while thousands of answers a second go out. We did not compare that with Linux.

| Simulator, over all mixes and sizes | First seed | Runs | Failed |
|---|---|---|---|
| e60a4401 | 810000000 | 50,000 | 1: [a slow second rally](../bugs/slow-second-rally.md) |
| 666b8666 | 820000000 | 15,000 | 1: [spent tries](../bugs/tries-spent-without-a-lease.md) |
| 08a8f207, before its last rebase | 830000000 | 45,000 | 2 more of those, and [a split vote on the slowest disks](../bugs/rare-holds.md) |
| 08a8f207 | 840000000 | 72,000 | 1, which is the checker's mistake |
| c456f520, with a fix that was dropped | 850000000 | 3,000 | 0 |
| 95f261c0 | 860000000 | 5,000 | 0 |

That mistake, in 840002010 of `lost-etcd`, is not mended. A drained machine woke, and deleted its replica of a service that a recovery had since replaced. The checker still wanted three copies of the old one.

The long models passed at e60a4401, with 6,604,149 and 2,446,112 states, in nine minutes of CPU.
So did nine minutes of the soak, on four cores: 3.8 million answers, and a longest wait of 103 ms.

| Conformance at e60a4401, at idle priority | Pass natively | Plain | With restores or failovers |
|---|---|---|---|
| CPython | 4,543 | 4,537 | 4,534 |
| libuv, and the same for i386 | 398 | 398 | 398 |
| Open POSIX | 1,358 | 1,354 | 1,353 |
| Open POSIX, i386 | 1,362 | 1,358 | 1,354 |
| Redis, through 416 failovers | 1,869 | | 1,863 |

These failed with restores or failovers, and were not among the known failures:

| Case | Why |
|---|---|
| `test_sendall_interrupted_with_timeout` | [A bug of ours](../bugs/timeout-before-signal.md), now mended. |
| `test_communicate_timeout` | It hung. So does Python 3.11 on Linux, if the timeout ends before the input is written. That this happened here is inferred: 30 more tries passed. Now listed. |
| `test_wait_for` | A wait of 0.1 s took 0.85. Now listed. |
| `sem_timedwait.10-1`, `timer_settime.6-1`, `shm_open.26-1`, for i386 | The first two check the second in which they wake, and the third shares its sandbox with what `shm_open.23-1` has left. Presumably they were starved. |
| Five of Redis's `unit/type/set` | The case before them, which fails natively, ran out of its 600 s. The unit then passed alone, through 52 failovers. |

Some of asyncio's cases also hung natively, since a shell's background job ignores `SIGINT`. The suites now start with default signals.

## The last runs

They had 27 minutes, on the release build of 28dbb621. [The table below](#the-runs-at-28dbb621) and [the page on compatibility](../../docs/reference/compatibility.md#other-projects-tests) have the figures.
We had aimed at 2,000 faults, 300 of them at full size, 100,000 seeds of each kind, and 30 minutes of soak. We got 352, 21, 8,000 or 9,000, and 27. The long models were not run again.
The campaigns' first seeds were 813000 and 814000.

- **The host took the CPU away.** Four samples over a quarter of an hour showed 15 to 38% of it stolen. The campaign's first three rounds came before those, and had no stall over 1.7 s. We had also started too much at once.
  That the later stalls, and the soak's, come from this is inferred: there was no time for a run on a quiet machine.
- **Full size was worse than at e60a4401,** with 115 and 26 s against 5. In the first round the Python store with files kept answering, but only 1,000 to 2,400 of its 4,000 requests a second in most samples. Near the end of the second only 2% was stolen.
  So a slowdown of our own is not ruled out. The next step is `campaign --programs filing` at full size, on both commits in turn.
- **The quick simulator's build starved,** so the seeds ran on the ordinary release build.
- **Redis's suite broke off** when its cluster, at idle priority, had no primary and no control for a while. We stopped it.

These failed once each with restores, and are not on the list:

| Case | Why |
|---|---|
| `test_shutdown_cleanly`, `test_check_output_timeout`, `test_run_with_shell_timeout_and_capture_output` | Each overran a time of its own. Not run again. |
| `tcp_writealot` | It ran out of time. A second run of the whole suite, beside the first, passed. |
| `mq_open.16-1`, `sigaction.17-7` | By their sources, parent and child race. Both passed when run again. |
| `timer_gettime.1-4`, `timer_settime.1-2` | They check the length of a wait. Both passed when run again. |

## After the fixes of correctness

| Run | Commit | Result |
|---|---|---|
| The simulator, from seed 990000000 | 1124338f | 220 of 222 batches of 1,000 seeds passed, about 31,000 seeds of each mix. [Two seeds had a long wait](../bugs/rare-holds.md). |
| An independent check of a record of clients, by a model, on a real disk and four cores | 1124338f | 2,663,105 answers, with no loss, wrong answer or reset. 5 of 27 scenarios had known stalls, of 3.1 to 7.3 s. |
| `make test` in a fresh clone, beside builds | aef8ff45 | 5,329 passed and 5 failed: three by [a test's disk](../bugs/test-disk-waits-for-itself.md), one by [a core that ended too soon](../bugs/restart-waits-for-a-core.md), and one by [a race in its test](changed-tests.md). |
| `make test` in a fresh clone | e2448792 | 5,372 passed, and none failed. |

The campaign, the soak and the conformance suites were not run again.

## The runs at 28dbb621

They ran side by side on the release build of 28dbb621, on a virtual machine with 32 cores of an AMD EPYC, with nodes' disks in memory. For most of that time its host took away 15 to 38% of the CPU.
None showed a loss, a wrong answer or a reset, but all except the simulator's **failed by waits of over 3 s**. They are much shorter than the commands' defaults.

| Run | Size | Result |
|---|---|---|
| `make campaign`, on 8 cores | 331 faults | 8 of 13 rounds had stalls, of up to 15 s. |
| `make campaign-full`, on 8 cores | 21 faults | Both rounds had stalls. The Python store with files fell behind its load, by 26 and 115 s. |
| `scripts/soak 27`, on 4 cores | 27 minutes | It failed by waits of up to 4.4 s. None of 11 million answers was wrong. In the last third the peaks of private memory, shared memory, descriptors and disk changed by +28%, +3%, -4% and -2%. The first is over its limit of 10%, and we have not told a leak from a backlog. |
| The simulator, from seed 870000000 | 8,000 or 9,000 seeds of each mix, and 9,000 with five replicas | All passed. |

An earlier build passed 233 faults with no stall over 2.1 s. No round of full size has passed on 8 cores, where Redis's saving child and backlogs are [known to stall](../../docs/reference/known-issues.md#stalls).
