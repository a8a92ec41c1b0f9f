# What the fixes since e60a440 cost
Area: Measurements

**In short.** A service takes 8% more CPU.

`bench machine --test steady --heap 200M --duration 20s`, on 32 idle cores of an AMD EPYC. Each commit ran three times, in turn. These are medians and ranges.

| | e60a440 | 51c32b4 |
|---|---|---|
| The worst service's p50, in ms | 5.13 (4.79 to 6.22) | 5.23 (5.16 to 5.59) |
| Its p99 | 9.73 (9.18 to 31.31) | 10.52 (10.20 to 11.18) |
| Cores a service | 0.585 (0.578 to 0.605) | 0.630 (0.621 to 0.654) |
| The programs' CPU, in µs a request | 41.7 (41.5 to 43.9) | 49.4 (48.2 to 51.0) |

So a service takes 8% more CPU, mostly in its own processes. Which change costs that was not measured. [Keeping a blocked call's arguments](../bugs/blocked-call-begins-anew.md) is on that path, and the release build's profile was not renewed.

A small cost in latency is not ruled out: only the very first run makes the old ranges so wide. Checkpoints begin later than these runs end.

## With the fixes of wake-ups, guards and links

The same comparison, on another such machine:

| | e60a440 | ffe608e |
|---|---|---|
| The worst service's p50, in ms | 5.09 (5.09 to 6.60) | 5.51 (5.36 to 6.38) |
| Its p99 | 10.15 (10.10 to 58.27) | 11.42 (10.65 to 14.17) |
| Cores a service | 0.601 (0.598 to 0.618) | 0.648 (0.646 to 0.695) |
| The programs' CPU, in µs a request | 43.1 (43.1 to 44.7) | 50.4 (50.4 to 55.5) |

That is the same 8%, so these added no CPU that shows. Each new run had more latency than the two later old ones. The host withheld 5 s in the worst new run.

## With the fixes of reordering, late gateways and mappings

Three runs of 15 s each, in turn:

| | 73f35cc | 149f9e6 |
|---|---|---|
| The worst service's p99, in ms | 11.5 (11.2 to 16.7) | 10.4 (10.1 to 11.5) |
| Cores a service | 0.649 (0.628 to 0.653) | 0.628 (0.624 to 0.645) |

So these cost nothing that shows.

## All of them, with a crash and a drain

`bench machine --test steady,kill,drain --heap 200M --duration 15s`, three runs each in turn. In the third pair the host withheld 208 and 99 s, and in the others under 1 s.

| | e60a440 | e244879 |
|---|---|---|
| The worst service's p99, in ms | 106.9, 9.2, 246.0 | 11.2, 10.5, 26.3 |
| Cores a service | 0.592, 0.584, 0.858 | 0.677, 0.639, 0.747 |
| The longest wait at a crash, in ms | 173, 131, 502 | 142, 195, 410 |
| The longest wait in a drain | 44, 40, 110 | 755, 106, 143 |
| The drain itself, in s | 9.1, 9.3, 11.8 | 11.3, 11.1, 15.5 |

On a quiet host a service takes 9 to 14% more CPU. A drain takes longer, and so did its longest wait in each pair. The cause of the 755 ms was not traced.
