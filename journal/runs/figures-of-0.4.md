# Release 0.4 beside 0.3
Area: Measurements

**In short.** At 081d3566 the disks take about a fifth less than in 0.3, memory is a tenth less, and crashes are shorter. CPU is about the same. The slowest requests are probably slower.

[Performance](../../docs/reference/performance.md#the-full-machine) has the method and the table. The builds took turns, the old one first, with no warm-up round. 0.3 had its committed profile, and 0.4's was made while 0.3 was compiling. Each steady run checked 3.4 million answers.

| | 081d3566 | 2f1c1fe4 |
|---|---|---|
| CPU withheld in the whole run, s | 74, 55, 6 | 1, 520, 17 |
| p99 of the load's own lag, ms | 0.91, 0.40, 0.25 | 0.20, 5.04, 0.24 |
| The longest wait of the service with the worst p99, ms | 405, 49, 28 | 22, 751, 22 |
| The worst p99 in the 6 s before the crash, ms | 13.7, 19.0, 9.3 | 10.2, 17.4, 10.8 |
| Before the drain | 12.8, 20.7, 9.8 | 12.5, 54.4, 13.7 |
| Flushes a second | 3,143, 3,718, 4,269 | 4,201, 2,540, 3,904 |
| **A request's CPU, µs** | | |
| The program and its kernel | 46.1, 45.0, 41.9 | 46.1, 60.3, 51.1 |
| The primary | 52.2, 51.7, 51.0 | 53.1, 50.9, 55.6 |
| Both backups | 25.6, 28.2, 26.3 | 23.9, 27.5, 25.7 |
| Gateways | 19.4, 19.7, 18.9 | 18.3, 19.0, 20.9 |
| etcd and the daemons | 6.3, 5.7, 5.4 | 4.6, 8.8, 5.1 |
| The host's threads | 8.4, 6.8, 6.9 | 6.9, 37.5, 7.3 |

**The tail.** 0.4 had one calm run. Its p99 was 12.9 ms over the steady 90 s, and 9.3 and 9.8 in the short stretches after them, which is below 0.3's.
So the likely cause is [the fill's checkpoints](what-a-full-machine-waits-for.md#eight-services), more of which now fall into the steady run. That is inferred: nothing was traced, and no run had a longer `--warm-up`.
The wait of 405 ms in the first run was not traced either.

**The disks.** 0.4's bytes rise with the number of flushes, and so are highest on the calmest host. They include some of the fill's checkpoints, which are no lasting wear.

**A flaw in the benchmark.** For 0.4's first drain it printed an infinite p99 "after the stall". It does so when no request was due after a service's longest wait, so that wait probably came at the load's very end.

## Sixteen services, a slow machine and a power cut

[These](../../docs/reference/performance.md#sixteen-services-a-slow-machine-and-a-power-cut) are of 9851f4b0 with the profile of f66290dd, since there was no time to renew it. Each turn ran the three tests one after another.

| | 9851f4b0 | 2f1c1fe4 |
|---|---|---|
| Sixteen services: p50 of all, ms | 66, 377, 71 | 24, 35, 343 |
| The longest wait, s | 1.9, 29.7, 1.9 | 1.4, 1.9, 7.3 |
| Cores a service, of the 0.5 that there are | 0.49, 0.49, 0.46 | 0.48, 0.48, 0.49 |
| The nodes write, MB/s | 506, 357, 577 | 394, 628, 598 |
| The fill, s | 13, 22, 9 | 60, 10, 17 |
| The slow machine: changes of primary, where two would do | 4, 2, 2 | 2, 4, 6 |
| The power cut: CPU for loading, s | 11.3, 8.8, 7.6 | 15.8, 16.5, 14.6 |

**The sixteen are worse than in 0.3:** in the two calmer runs of each, p50 and p99 of all are about twice as high. At 441d8a6d the worst p99 was [275 to 839 ms](figures-before-0.4.md#a-slow-machine-and-sixteen-services).
The log's double, which has come back since, and the stale profile may each have a part. Neither was measured by itself.

0.3's first run of sixteen reached its limit of 135 s after it had printed its checked figures. Its cluster may still have been ending when the slow machine's test began.
The slow machine's script allows 0.75 s, and failed in one run of 0.4 and all three of 0.3. The power cut's allows 3.5 s, and failed in two and in three.
