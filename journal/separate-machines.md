# On separate virtual machines

Three servers with 6 cores each (AMD EPYC), each with a node, an etcd member and a control daemon, and a client with
4 cores and its own gateway, set up as in `docs/operations.md`. The network between them is a software tunnel that uses
their cores, and their speed varies, so the latencies say little about real machines. `dispatch` and Redis ran side by
side in `disk` mode, **each** at the reference load, with 8 idle, 4 opening, 2 half-closed and 1 transferring
connection beside the 64. Unless it says otherwise, the build is e39fad1, the first with adaptive epochs, plus that
hour's disk work. It barely carried this load here: a trap costs 24 µs on these processors.

**No run had a reset, a wrong answer or a request left unanswered.**

## The primary's machine fails

| heap | program | failovers: killed, paused 10 s, isolated | answers checked | p50 | slowest main request | longest stall of any connection |
|---|---|---|---|---|---|---|
| 200 MB | `dispatch` | 3, 1, 2 | 628,959 | 24 ms | 0.74 s | 1.64 s |
| 200 MB | Redis | 2, 1, 3 | 607,867 | 39 ms | 0.71 s | 0.83 s |
| 2 GB | `dispatch` | 1, 1, 2 | 1,238,873 | 23 ms | 1.53 s | **4.28 s** |
| 2 GB | Redis | 1, 1, 1 | 1,185,993 | 67 ms | 0.63 s | 0.72 s |

**One run broke the promise.** After the first isolation at 2 GB, four of `dispatch`'s side connections stalled for
3.05 to 4.28 s. The new primary was in place within about a second, on the machine that already ran Redis's primary,
and for the next five seconds stalls of about 1 s kept coming. The other three failovers of that run stayed under 1.8 s.
Our guess is that the new primary was overloaded while it touched its memory for the first time and worked off its
backlog, and that a side connection needs several round trips. We did not confirm that. Later commits make traps cheaper
and give a busy program its share of the supervisor, but **this run has not been repeated with them.**

With 2 GB, all three copies were current again 2-4 s after an isolation or pause ended, and 10 s after a restart.

## Everything loses power

All three servers, etcd included, lost power at once and were started again 2 s later, four times in each of two runs,
with Redis on `appendfsync always` and 1% of `dispatch`'s requests syncing its journal.

| build | heap | answers checked | outage that the main connections saw | longest stall |
|---|---|---|---|---|
| 25 ms epochs | 50 MB | 603,716 | 3.7-4.0 s | 4.9 s |
| adaptive | 200 MB | 566,045 | 4.1-4.9 s | 8.2 s |

A file that was written and not synced before each cut was empty after it, 24 times of 24, and no replica found its
files damaged. These cuts test base files, assignments and etcd. They can't test the log's `fdatasync`, since direct
writes survive them anyway; the faulty disk of the local tests does that.

After such a cut every primary is on the same node, the first by name, until the controller spreads them out.

## The two modes

One program at a time, no side connections, one run of 6 s each: too short and too noisy to choose a default by.

| p50 / p99, ms | `disk` | `memory` |
|---|---|---|
| `dispatch`, 200 MB | 2.8 / 40 | 2.4 / 6.5 |
| Redis, 16 MB | 27 / 105 | 3.2 / 262 |
