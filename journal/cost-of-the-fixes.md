# What the fixes since e60a440 cost

`bench machine --test steady --heap 200M --duration 20s`, on 32 idle cores of an AMD EPYC. Each commit ran three times, in turn. These are medians and ranges.

| | e60a440 | 51c32b4 |
|---|---|---|
| The worst service's p50, in ms | 5.13 (4.79 to 6.22) | 5.23 (5.16 to 5.59) |
| Its p99 | 9.73 (9.18 to 31.31) | 10.52 (10.20 to 11.18) |
| Cores a service | 0.585 (0.578 to 0.605) | 0.630 (0.621 to 0.654) |
| The programs' CPU, in µs a request | 41.7 (41.5 to 43.9) | 49.4 (48.2 to 51.0) |

So a service takes 8% more CPU, mostly in its own processes. Which change costs that was not measured. [Keeping a blocked call's arguments](bug-blocked-call-begins-anew.md) is on that path, and the release build's profile was not renewed.

A small cost in latency is not ruled out: only the very first run makes the old ranges so wide. Checkpoints begin later than these runs end.
