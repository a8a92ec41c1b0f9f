# How long a failover stalls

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

## Open: the 3 s promise is broken when the primary dies beside a slow backup

`bench failover --fault kill-beside-slow-backup` delays all that one backup sends by 200 ms, and kills the primary two seconds later. Nothing was
reset or answered wrongly, but the stall was 13.3 s. An earlier build, with fixed limits on bytes in flight, stalled for 18.3 s.

In one traced run the promotion took 2 s, and the new primary then committed nothing for about 3 s more. The benchmark doesn't check that the
backup still counted as current. The suspect is the host's TCP, which has to carry megabytes over a path that has just become a thousand times
longer. CUBIC in place of BBR (8e07ec2) gave 10.2 and 8.2 s. That is no cure, and CUBIC fills a receiver's queue, so b743cfc took it out again.
