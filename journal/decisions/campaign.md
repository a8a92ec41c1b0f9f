# The fault campaign
Area: Testing

- **Problem.** A checker that asks the system how it is doing passes whatever the system believes.
- **Choice.** Record faults, packets and each replica's own trace first, and judge the record afterwards.
- **Result.** It finds each deliberate bug, and found real stalls, which the entry lists with each run.

A checker that asks the system how it is doing passes whatever the system believes. And real daemons don't replay.

- **Record first, judge later.** A round only writes files and the checker only reads them, so the same checker takes a record
  from separate machines, and a failure can be studied without making it happen again.
- **A commit is the backup's word.** The first trace had the primary log "committed", which a primary that releases early would
  log too. Now each replica logs what it has received and what its disk has synced, and a captured packet needs a second machine's
  line from before it left the gateway.
- **Zombies, exactly.** A gateway can be stopped between admitting a packet and writing it, so a time limit would be either flaky
  or blind. It holds one packet at a time, so a packet was admitted after the one before it left: that bound is what is checked.
- **When a stall is allowed comes from the faults,** and not from `status`, by which a service could excuse itself. A paused or
  cut-off voter counts again the moment that its fault ends.
- **Short rounds on fresh clusters,** side by side. Captures stay small (about 1 MB for each second of a round, more with bulk
  transfers), and a service that rightly lost its majority spoils one round. What needs hours to go wrong is not seen this way.
- **Delay and clocks.** The kernel has no `netem`, so packets are routed through a TUN device and sent on later. Time namespaces
  leave the wall clock alone, so nodes preload a 30-line library that adds an error from a mapped file.

**Wrong turns, all in the harness.**
- The first "zombie" fault delayed all that the primary sent. Then its epochs don't commit either, and it has nothing to release:
  a gateway that ignores terms was caught in 1 round of 7. Delaying only the way to the gateways caught it in 3 of 4.
- The bug "promote a stale replica" only won the election, and then stalled for good because the other backup's acknowledgements made
  no sense to it. That is caught as a stall, but proves little, so the bug now also starts the program.
- Rounds slowed down as a campaign went on, and clients "stalled" for 3.5 s with no fault. The capture showed that the *client* had
  been silent. Giving `ip` and `nft` another `PATH` makes Rust use `fork`, of a process that had grown to 1.7 GB.
- The load average says little here, since a sandbox's waiting threads count in it (260 with 11 running). A round also records when
  its own probe was held up.

**The first runs:** 2,109 faults in 119 rounds, with 1,302 failovers (11 with no cause that the checker saw), over seven versions
of the code, with disks in memory, on a host that other work kept at 65-90% CPU pressure. No reset, gap, repeated effect, forgotten
answer, early release or zombie output. A round's longest stall while servable had a median of 1.75 s, and passed 3 s in 28 rounds
(and in two more by the checker's mistake); see `failures-campaign.md`. The last nine rounds, at the highest load, all failed so, with
stalls of up to 15 s. Two changes to pacing had just come in, but side by side at 72% pressure the code with and without them
passed alike (17 faults each). The 26 rounds with only two light services had one long stall in 533 faults.

## On machines of their own

Twenty virtual machines (AMD EPYC, 8 cores, real disks) each played one round at a time, with the default settings. Machine *k*
(5 to 24) began at seed 1000*k*, and went up by 10 for each round. Each later build began again at the same seeds; the middle one ran on 14 machines. Every round is counted.

| | b743cfc | the same, with `REST` at 2 ms | adf86d2 |
|---|---|---|---|
| faults, rounds | 3,059 in 120 | 1,121 in 44 | 2,450 in 96 |
| answers, packets checked | 23.2 M, 83.3 M | 8.3 M, 29.6 M | 18.3 M, 65.2 M |
| failovers (without a cause) | 2,318 (**222**) | 695 (3) | 1,569 (19) |
| stalls while servable: 0.1-0.5 s, to 1, to 2, to 3, more | 6,837, 756, 879, 19, **20** | 2,674, 270, 323, 5, **7** | 5,269, 550, 732, 9, **14** |
| a round's longest: median, worst | 1.16 s, 13.81 s | 1.15 s, 7.55 s | 1.11 s, 7.30 s |
| rounds with a stall over 3 s | 11 | 3 | 7 |
| a round's CPU pressure: median, range | 19%, 9-39% | 20%, 14-34% | 20%, 8-37% |

**No reset, gap, repeated effect, forgotten answer, early release or zombie output,** and every service ended `protected`, or holding with cause.

**Needless failovers** were two changes that met. Heartbeats were read only every 20 ms (`REST`), and one that is read 10 ms late
counts as late. Changing that constant alone, in the binary, confirmed it. adf86d2 has 4 ms.

**The 3 s promise was still broken,** mostly by faults that overlap or follow each other closely. These are all the breaches, as seed and seconds
while servable; a star marks adf86d2. The causes were read from the faults and from some rounds' logs, not from experiments.

| what happened | rounds |
|---|---|
| A sync of 4 s that began in a disk fault outlasted it, while another copy was lost. The checker takes the disk for mended, so this is at least partly its mistake. | 18000 (7.33, 7.55, 7.30\*), 19040 (3.45, 3.66\*), 7040 (3.24, 3.25\*), 5050 (3.88) |
| Delay of 40 ms or jitter of 30 ms, which counts as a working link. Where we looked, only one backup suspected the primary, and it kept its place. | 20020 (4.82, 4.74\*), 7040 (4.14), 7050 (6.06), 5040 (3.49), 14000 (4.42) |
| 30% loss on one machine just as another came back, and had to copy from it. | 23020 (3.72, 3.95) |
| **An election took 7.3 s between two healthy backups.** Ten seconds after 30% loss had ended, their TCP connection was still delivering old epochs, seconds apart. Heartbeats were fine, so nothing replaced it. | 6020 (7.55) |
| Bytes died with a gateway, and the client was then silent for 13.5 s: its own timer, it seems. Other connections went on. | 24010 (13.81) |
| Both gateways were cut off; not studied. | 10060 (3.90) |
| A program was killed, and a second copy was lost within 0.1 s. Probably the restarted one could not be seated without the other. | 6010 (3.99\*), 16040 (5.79\*) |
| A one-way partition of one node, and the kill of a rack; not studied. | 15020 (3.15\*) |

One `no-crash` finding, at b743cfc (5050): a supervisor that had been stopped for 10 s found a host process of its sandbox killed, and
restarted. No client noticed. The round itself had killed it, 0.1 s into the stop: see `failures-campaign.md`.

## After mending those

`failures-campaign.md` and `lagging-backups.md` have the causes. The same kind of machines then ran test builds with fresh seeds. Of seven, four had the
default settings, two drew mostly faults of links and gateways, and one had two `dispatch` services of 200 MB at 4,000 requests/s. The builds
changed as other work came in, so this is no check of one commit. The first column's three machines began by repeating twelve seeds that had failed.

| | f648f77, before | from the first build with drafts and the fixes, to 4ac8c64 |
|---|---|---|
| faults, rounds | 1,528 in 60 | 1,780 in 70 |
| failovers (without a cause) | 890 (18) | 1,090 (2) |
| rounds with a stall over 3 s | 7 | 2: 3.1 and 4.3 s, each after about 3 to 5 s with no gateway at all |

The other 68 rounds' longest stalls were 0.8 to 2.3 s. No other promise was broken in any round.

Another 718 faults in 28 rounds, up to 28ccc90, had no stall over 3 s, and one failover of 404 without a cause. The simulator passed 100,000 seeds at 831b675.

## The final code: f5b7eaa

Seven machines of the same kind ran a test build for 15 minutes. Each began at a seed that had not been used (8122000, 8123000 … 8128000), and
went up by one. Every round is counted, and none was repeated. The reference load is 4,000 requests/s and 200 MB for each of two services.

| | default: all four programs | reference load: Redis and `dispatch` | reference load: two of `dispatch` |
|---|---|---|---|
| faults, rounds | 1,424 in 56 | 204 in 8 | 228 in 9 |
| answers, packets checked | 10.4 M, 32.5 M | 5.8 M, 5.3 M | 7.5 M, 10.5 M |
| failovers (without a cause) | 927 (1) | 78 (0) | 81 (0) |
| stalls while servable: 0.1-0.5 s, to 1, to 2, to 3, more | 2,396, 437, 491, 4, 0 | 580, 42, 25, 0, **2** | 239, 43, 27, 2, **2** |
| a round's longest: median, worst | 1.12 s, 2.32 s | 1.54 s, **48.56 s** | 1.15 s, **3.30 s** |
| rounds that failed | 0 | **2** | **1** |
| services at the end: protected, holding with cause | 327, 9 | 14, 2 | 18, 0 |

**No reset, gap, repeated effect, forgotten answer, early release, zombie output or crash.** The simulator passed 100,000 seeds; its longest
stall for one fault was 2.89 s, on a lossy network.

**The 3 s promise was broken in 3 of the 17 rounds at the reference load, while its conditions held.** Neither cause is fixed.

| round | while servable | what the captures show |
|---|---|---|
| 8127002, 8127005 | 48.56 s, 5.61 s | One short-lived connection to Redis got its answer at once, and its FIN 48.6 and 6.5 s later. We put that down to the child that saves the heap: it inherits the socket, and [is ten times slower](background-work.md) than on Linux. It needs no fault. A trial at 82d9d06 saw 52 s. |
| 8128008 | 3.30 s, 3.02 s | There was no gateway for 4.1 s. When one came back the service answered all that it had at once, and the client then sent nothing on these connections for 3 s: [its own backoff](client-timers.md). The slowest request took 7.4 s in all. |

**Another 84 stalls passed 3 s, and were excused:** less than 3 s of each, in one piece, was servable. To see whether the checker hides
anything there, we listed the faults around each. None had fewer than two. Those that we read were mostly two copies out at once, or one out while another that had
just restarted had no vote yet; the longest, about a minute, we take to be services in `memory` mode that were left holding. [The promises](../../docs/reference/promises.md) list what the checker lets pass.

**The failover without a cause** (8122006) had one. A program was killed, and a backup's disk then failed, so the primary had to stand again
once that replica was back. But the replica retries ever more seldom, and started 2.6 s after its disk was mended, when the checker had forgotten the fault.
Clients waited 7.7 s, of which 4 s came after the mending, and none of that counts as servable.

### Once more, at 4dd1bcb

One change came later: a removed replica's folder is deleted gently. A release build with it ran on twelve machines (seeds 8138000 to 8149000 and up):
1,016 faults with the default settings, and 308 of drains, kills and old disks, 79 of those at the reference load. **All 52 rounds passed,** with 11.2 M answers and 893
failovers. One had no cause that the checker saw (8141004); it came 2.8 s after a disk was mended, like the one above. Stalls while servable, as in the table: 2,533, 419, 445, 1, 0,
and the longest was 2.06 s. Another 82 passed 3 s and were excused. At the end 283 services were protected, and 17 held with cause. The rounds that had failed were
not played again, and the change doesn't touch their causes.

## An hour's soak

`make soak` at 9590a4a, on 8 AMD cores: Redis and two `dispatch`, 100 MB and 2,000 requests/s each, with a node paused every two minutes. 24.8 million answers
were checked; there was no reset, and the longest stall was 428 ms. Descriptors stayed at 433, shared memory at 935 MB and disks at 2.9 GB.
Private memory, of the whole cluster, rose from 330 to about 580 MB in the first 33 minutes, and then stayed there (at most 593, and 605 in the last third).
We take that for the allocator's keeping what each replica's largest log and copy needed, and have not shown it.
