# Neighbours that dirty more than the machine can carry
Area: Sharing machines

- **Problem.** Twenty programs that dirty more than the link carries made a neighbour's p99 35-52 times its quiet one.
- **Choice.** Bound what is in flight by time, take turns on the link, and make heavy services give way on cores and disk.
- **Result.** Offenders are throttled, and `status` says so. Memory bandwidth, and what several nodes send to one, are not shared out.

A primary could have 16 MiB uncommitted, in epochs of up to 32 MiB. With twenty offenders behind 1 Gb/s, each connection
gets 2.5 MB/s, so that is six seconds of held output. Meanwhile TCP keeps the link's queue full, and everyone waits in it.
Once the link was shared out, the neighbour's p99 was still 35-52 times its quiet one in three of the four cases.
Sparse offenders ship almost nothing, and disks in memory changed little: it was waiting for cores.

## What is built

- **The window is a time** (`backpressure.rs`): what has lately been committed in 50 ms, in epochs of a third of that.
- **Replicas take turns on the link** (`uplink.rs`), through one number in shared memory, at four fifths of `node --link-mbit`.
  A light sender may take eight turns in advance, so it doesn't wait. Copies and base files take turns too.
- **A service is heavy** if it dirties much in large epochs for each packet that it sends (`sharing/appetite.rs`). Use can't tell:
  behind 1 Gb/s an offender ships less than Redis at the reference load.
- **Heavy replicas give way** while a light one on their machine has clients. They keep to half of the cores (`sharing/cores.rs`),
  and book four times as long as each large write took, on one number for the disk (`sharing/disk.rs`). A turn comes within 50 ms.
- **`status` says throttled** after 200 ms of waiting in a second, and for what: the link, the backups, or the cores and disk.

Pacing by measured delay would need no link speed, and would also protect a receiver's link. It was not built: our machine's
own scheduling noise was larger than the millisecond of queue that it would have to see.

## Cores: priorities, or separate cores?

Each was applied from outside to a running `bench neighbours`: 8 AMD cores, 10 Gb/s, one run of 4 s, quiet p99 3.1 and 3.8 ms.

| The offenders' replicas | Neighbour's p99, sparse | random | Longest hold, sparse and random |
|---|---|---|---|
| as they were | 87 ms | 796 ms | 250, 500 ms |
| nice 19 | 28 | 61 | 250, 250 |
| `SCHED_IDLE` | 14 | 101 | 100, 1,000 |
| in a control group with `cpu.idle` | 11 | 25 | 1,000, 3,000, and one degraded |
| as they were, and the neighbour `SCHED_RR` | 64 | 188 | 250, 500 |
| **on half of the cores** | 6.6 | 23 | 250, 250 |
| that, and nice 19 | 6.4 | 25 | 250, 250 |

Holds are upper bounds of buckets. Priorities help less, and the strongest starves the offenders. On 32 cores we also tried keeping the
neighbour to the other half (13 ms against 16-18) and `SCHED_BATCH` for offenders (22). Neither was clearly better, so neither is built.

## The disk

With cores shared out, random offenders still cost the neighbour 21-71 ms, and 9-10 ms with the disks in memory. With turns on the
disk, one run had 18 ms against 48 without, and the next 38 against 291; the machine was growing noisy. The price is high: the
offenders together shipped 60 MB/s in place of 250, since a small write books almost as much as a large one.

## Where it stands

`docs/reference/performance.md` has the table. Holds, memory and failovers are within their targets. **The neighbour's p99 is 2.2 to 3.0 times its quiet
one in the median runs, and the target is 2.** We have not found the rest. It is not a lack of cores: beside random offenders
four of 32 were busy. All three nodes share one disk there, so heavy replicas together may have three quarters of its time.

## Beside rounds

With [rounds](rounds.md), `bench alone --test neighbours` went from 3.6 times the quiet p99 to 5.5. The period follows the machine's busy share, and offenders fill their half of the cores
however long their neighbour's rounds are. A home could also lie in that half. So while any replica gives way, both go by the other half.
On a machine with more busy primaries than that half has cores, some then have no home.

**That was not the main cause, or not the only one.** On a quiet machine p99 was then 5.3, 8.0 and 12.1 times the quiet one, in runs of 8 s: 26 to 60 ms, where a period is at most 7.
7ba0775 had 24 and 38 ms there, and once 4 s. The change was measured by itself only on a machine full of compilers, where one pair of runs gave 502 ms without it and 129 with it.

The disk is the next suspect. All three nodes share one, and each grants its heavy replicas a quarter of its time. With disks in memory, one run on a busy machine gave 24 ms, which was 2.1 times its quiet p99.
The run on its real disk never ended: before their neighbour's load began, the offenders saturated that disk until etcd stopped answering, and then filled it, with 470 MB for each replica of 17 MB.
[That is mended](../bugs/folder-without-bound.md). The neighbour's backups and gateways may also still run in the heavy half.

With disks in memory, on six crowded cores, later runs of 6 to 8 s had 3.8 and 1.4 times the quiet p99 before that mend, and 1.2, 1.3, 10.8 and 3.2 times after it, the last three with other changes too. The quiet one was 5 to 12 ms.
So the target is still missed, the disk is not the only cause, and these runs can't tell the builds apart. None was profiled.
Terms changed with no fault: for 8 and 0 services before, and for 7, 0, 3 and 0 after. In the run with three, the logs showed a machine that was judged short of cores, and missed heartbeats. Those of the runs with 8 and 7 were not kept.

## What went wrong on the way

- **Drafts undid it.** Once writes no longer trapped, an offender ran on until the supervisor got a core, and epochs meant to be 32 KiB
  were up to 4 MiB. Behind 1 Gb/s, on a busy machine, answers took 15-37 s even when we looked every 40 µs. Now a program that does little but wait for
  its machine has its writes trapped again (`Sandbox::set_strict`), and its median epoch is 80 KiB.
- **Being behind wiped the verdict.** A service that held its output forgot that it was heavy, and so got a light one's turns. Now the verdict stands.
- **Waiting 85% of the time first made a service heavy.** Then a starved neighbour could count as heavy too, and nobody gave way: one run had a
  p99 of 1.5 s. Such a service now only loses its extra turns on the link.
- **Learning the round trip failed.** The window first aimed at 40 ms above a learned, unloaded commit time. In a model with a 200 ms round trip it never
  saw an unloaded commit, and carried 0.5 of 10 MB/s. Now it goes below 1 MiB only when its own machine is the limit.
- **One fault opened 64 pages,** several epochs' worth. Shortening that stride took an offender's longest hold from 232 to 132 ms at 2.5 MB/s.
- **Every offender was degraded.** Back-pressure kept the leading connection's backlog so short that it counted as light, and the other fell behind for good.
- **The end-to-end test found failovers with no fault,** twice. First, a base file went out unpaced just before a primary was deposed; base files now take turns.
  Then a primary was deposed while all three nodes sent at full rate. Late or lost heartbeats now count for nothing while any node's link is full.
  Neither cause is proven. The test is `offenders_are_throttled_and_nothing_stalls_grows_or_fails_over`.

**Not shared out:** what several nodes send to one, memory bandwidth, and the cores of a program that only computes, for which there is `--cpus`.
