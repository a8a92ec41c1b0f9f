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
