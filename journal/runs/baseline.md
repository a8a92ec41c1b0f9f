# The baseline
Area: Measurements

- **Problem.** Later work needs a yardstick.
- **Choice.** Mark the first version that worked, which is Remus as published: whole pages, every 25 ms.
- **Result.** At 3070a44, `dispatch` with 1 GB has p99 of 29 ms on Intel.

The commit whose subject starts with "Baseline:" is the first version that works end to end, and the one
that later ones are measured against. It is Remus's design as published: an epoch every 25 ms, each changed
page shipped whole, and output held until two machines have the epoch on disk.

    understudy bench latency --program redis --heap 1G

That command line stays the same from here on, and `--epoch 25ms` keeps the fixed epochs available.

It is commit **3070a44**. Three runs of 8 s each, in `disk` mode:

| | p50, ms | p99, ms | MB/s to a backup | cores |
|---|---|---|---|---|
| `dispatch`, 1 GB, Intel | 16.7, 16.2, 17.5 | 29.1, 28.6, 30.2 | 17.7 | 1.0 |
| `dispatch`, 1 GB, AMD | 19.4, 19.0, 18.6 | 49.2, 32.2, 31.5 | 19.8 | 1.4-1.6 |
| Redis, 120 MB, AMD | 28.6, 32.8, 26.0 | 82.6, 70.4, 61.7 | 45.8 | 1.7-1.8 |

Redis was not measured at 1 GB: with whole pages, loading it takes many minutes. The commit was marked before the fault
tests had been written, so it is a yardstick for speed and not a release.
