# How long a failover stalls
Area: Failover

- **Problem.** A crash should stall clients for at most 500 ms, and a drain for 50 ms.
- **Choice.** Measure each fault at each size of heap, and delete a drained replica's files in small steps.
- **Result.** A crash costs 0.3-0.5 s, whatever the heap. A drain at 2 GB fell from 146 ms to 20.

`bench failover`, `dispatch`, the longest stall of any connection, new ones included. One run each. The targets are 500 ms, and 50 ms in a drain.

| Machine and load | Kill | Pause | Drain |
|---|---|---|---|
| Intel, busy (load average about 35), 200 MB, 2,000 requests/s | 324 ms | | 16 ms |
| The same, 2 GB, 4,000 requests/s | 455 ms | 332 ms | **189 ms** |
| AMD, quiet, release build, 2 GB, 4,000 requests/s | **1,059 ms** | **977 ms** | **1,852 ms** |

A trap costs four times as much on the AMD machine, which barely carries this load. The guess is that the stall there is mostly a new primary
faulting its memory in and working off the backlog. That was not checked.

**Redis Sentinel** (`bench sentinel`), given the same 200 ms to notice, took 1,980 and 2,078 ms to offer a master that takes writes, on a very busy machine.

**A paused or slow backup** (`bench latency --backup`) made no difference that shows through the noise. Redis at 2,000 requests/s, 3 s each, on the
busy machine: p99 15.4 ms with neither, 8.7 ms with one paused, 10.1 ms with one delayed by 200 ms.

Ten minutes of full load are in `make bench`, and have not been run.

## Again on AMD

A virtual machine with 8 cores, 4,000 requests/s, the worst of two or three runs. Writes still trapped in these builds.

| | Kill | Pause | Drain |
|---|---|---|---|
| `dispatch`, 2 GB, development build, no change to the code | 385 ms | 369 ms | **62 ms** |
| Redis, 2 GB, release build | 458 ms | | **75 ms** |
| Redis, 200 MB, release build | 426 ms | | **77 ms** |

So the second of stall above did not come back, and the heap's size hardly matters: the guess about faulting memory in was wrong. That row was built with
`lto = "off"`, which we later found to make the supervisor far slower. That is the likely cause, but we did not repeat it.

**A drain misses its 50 ms on these processors.** In a profile of three, the handover itself took 7-8 ms, half of it to restore the program. In the next
60 ms the replica processes used nine tenths of a core, and no function took over 2% of the samples, but for the old program's exit on its own core. It is the
ordinary cost of traps, paid for a backlog and for cold pages.

**With drafts** (509c352, the worst of three): `dispatch` at 2 GB stalled for 359 ms after a kill and 360 after a pause, and Redis at 200 MB for 352 after a kill
and 43 in a drain. But a drain at 2 GB took **271 ms** (median 123), and not at the handover, where three more drains listed no stall of 50 ms. Their stalls, of
64 to 125 ms, came 0.8 s later, as the drain ended and the old replica was deleted. All nodes of a local cluster share a disk, so we suspect the freeing
of its two checkpoints.

**That was it.** On a quiet Intel machine, three drains of `dispatch` at 2 GB stalled for 146 ms in the median and 204 at worst, and for 21 and 27 with the
files in memory. Now the folder is renamed at once, and a thread shortens its files in steps: 20 and 29 ms on the disk.

**The primary's death beside a slow backup** stalled for 8 to 23 s, and now for 2 s at most on one machine: see `lagging-backups.md`.
If that backup is not current, it can still take over 5 s (`separate-machines.md`).
