# An independent check of wide mappings
Area: Independent checks

**In short.** No lost write or foreign byte, and why prefork workers carry out aborted writes late.

A model that wrote none of [them](../decisions/wide-mappings.md) read the code and tried c8f850ca's sandbox, as a development build, on four cores of a machine with a load average
over 100. So no time here says anything of speed. It found no lost write, foreign or stale byte, reset or crash.

## What was tried

The main program has a crowd of short-lived workers, five shared heaps (anonymous, a memfd across two stretches, `/dev/shm`, a file, System V) and an inherited one, of 36 to
160 MB each. It checks every word against a model. Right after writing, it calls `munmap`, `mremap`, `mprotect`, `MADV_DONTNEED`, `MADV_REMOVE`, `fallocate`, `ftruncate` or `shmdt`,
has the kernel write there, forks chains, or is killed. Children that have unmapped the heaps or called `exec` must fault at those addresses, and find zeros in new memory there.
It passes on Linux. The host's maps showed wide mappings of both kinds.

| Trial | Runs, all right |
|---|---|
| That program, restored every 0.15 to 4 s. Many runs had the host reclaim pages, or drawn plans | 38 |
| Children that write 8,192 pages once, which overruns the log, and end the mapping in eight ways | 2, one with the supervisor stopped most of the time |
| 300 GB sparse; 700 objects; 8,000 guard pages; 1.2 GB; thousands of `MADV_DONTNEED` | 1 each |
| Redis's `BGSAVE` in a crowd, under writes and restores: the dump has the digest of the fork's moment | 3 dumps |
| Clusters with that program, one beside a forking server | 16 crashes, drains and power cuts |
| PostgreSQL and a saving Redis in a cluster: sums, the count of transactions, an index and the dump | 6 such faults |
| A mixed cluster, with that program and a forking server | 7 crashes: 4 from 0.3 to this build, 2 back, 1 within 0.3 |

Three deliberate bugs showed that the trials reach the risky paths: no look at the witness, scanning the suspects of a wide mapping, and no scan as a process ends.
The main program found the first two. It missed the third, probably since any later touch has the page compared; the children that write once found it.

**Not tried:** a host with swap. `MADV_PAGEOUT` skips a page that several processes map, so the witness never lost a page that it had. That case was only read.
Nor was a host on which writes trap.

**One cost:** the sparse 300 GB took 4.4 s, against 1.5 s before. Each stretch that is mapped widely adds 512 granules.

## Aborted writes in prefork workers

420 workers served 400 clients, which reset after 1 s and come back 0.3 s later. Before each write, the server looked at one epoll set with every worker's socket. So it
could tell, for a write that followed a newer one, where that had been when the newer one was carried out.

| Late writes | Already read | In its socket, with the reset | Being accepted | Not with the program |
|---|---|---|---|---|
| Linux, on one overloaded core | 296 | 334 | 0 | 0 |
| A cluster that was overloaded throughout | 6,427 | 1,329 | 49 | 0 |
| With `accept` under a mutex, so that its order is known; two runs | 0; 76 | 589; 710 | 0 | 0 |
| The same, before wide mappings | 0 | 101 | 0 | 0 |

So the bytes came in order, and the workers ran in another: the limit that `no-stale-request` states. On Linux a write was up to 5.5 s late. In the last two rows all came after
a power cut, and none after a crash. There the slowness is probably ours: each worker waits 3.3 ms for a host process, in series, which outlasts the
[0.5 s that a replay waits](../bugs/replay-at-once.md). Not counting that time against the replay would narrow it, and was not tried.
