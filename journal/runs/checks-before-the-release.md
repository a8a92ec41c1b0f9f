# An independent check before the release
Area: Independent checks

**In short.** A hung canary that passed after a failover, a restore beside an old etcd, and the promises on the final code.

A model that wrote none of this code ran what had not run lately, tried what had never been checked, and read and attacked the changes since e60a4401 that bear on safety.
**No client saw a lost update, wrong answer or reset.** It found a way for an aborted request to come late, a hung program that passed for healthy, an outage, and long stalls.

**Method.** As in [the check before](checks-of-backups-and-rollouts.md). Before the final runs, up to seven clusters shared eight cores, so those waits say little about speed. The scripts are not part of the project.

## Findings

| Finding | Afterwards |
|---|---|
| From 95f261c0, a request that the program had aborted was sent again when its way mended. Reading found it, and the router alone showed it, up to 100 s late. | [Mended](../bugs/tries-spent-without-a-lease.md) in 85417831. On daemons, across two cuts of 9 s, the latest of 172 such requests was then 0.9 s late (seed 81112). A first try of that script measured nothing, and it was not run on the bug. |
| A hung program with no check was healthy after a failover, if its clients were already waiting. So a rollout passed its canary in two rounds of three, and reached up to three services of four. | Mended in bfb65d23. With the default `--healthy-for`, six rounds of six then stopped at the canary. With 4 s, one of six still went past it, after two failovers and a stopped command. We infer that 4 s is too near the 2 s that a doubt takes. |
| If etcd was put back to before a running `restore --accept-loss`, the command said that the service went on. It stayed suspended until `reclaim`, 31 s later, twice of twice, and kept its connection. | That is now [a stated limit](../../docs/internals/founding-and-recovery.md#limits), and the message names `reclaim`. |
| After etcd was put back into a finished restore, the replaced service was still listed 90 s after `reclaim`, once in eleven rounds. Its successor served throughout. | Not traced, and not seen again. In two other rounds, the `rm` that `status` advises removed only the replaced one. |

## What had never been checked, at e60a4401

| Trial and seed | Result |
|---|---|
| `backup --every 1s` through ten faults of nodes, etcd and control, with the command killed, interrupted or stopped in six. 81101 | Backups went on after each. Fourteen were restored, and the ten counters of each fitted one instant of the clients' record. |
| Logs to imitated journals that stall or vanish, through nine failovers and a drain. 81101 | In 86,000 entries no node had a gap, or a line that differed from the committed log. No real journald was used. |
| A hanging rollout with a check, interrupted in three ways, with two failovers each time. 81101 | It reached only the canary. |
| `restore --accept-loss` beside an etcd that goes back, and a crash. 81101, 81103, and 81104 on a later build | In 13 rounds the value went back at most once, and only to the backup's. |
| The bound on copies (e8d4f2be): five gateways of six fail with the primary, hear no node, or three lose 40%. 81101 | The longest wait was 1.0 s. |
| The event of a hold (6608e855). 81101 | Three failovers drew none. Three holds were each announced: after 2.7 s, or after 8 to 9 s if the primary was frozen too. |
| One service of 2 GB, threaded or forking, alone on eight cores. 81102 | A crash, a pause or a drain cost 0.08 s and 1.5 s at most. **A power cut cost 3.2 and 4.5 s.** |

**Two verdicts were the scripts' own fault.** The first demanded that a backup have every answer up to its listed time, which is 8 to 45 ms after its instant. The promise is for answers before the command began.
The judge also counted the resets of the services that a rollout or a restore had restarted on purpose. In the three captures that we searched, their neighbour had none.

Redis at 2 GB had no verdict in two tries: the machine ran short of memory, and then its filling took four minutes.

## The known bugs' reproducers

| Build | Result |
|---|---|
| e60a4401 | 42 of the 50 for the last release's wrong answers, failures and stalls were run, three at a time. 39 passed. The busy Java server had a p99 of 16 s, and 188 ms alone. The other two are outdated: see below. |
| A merge of the changes up to 463ac527 | 83 of the 85 for older losses, holes and hangs passed. Two needed a new offset into the kernel's memory, and then passed. |

One outdated script sets a static route, which stalls clients while its gateway is away, as the guide now says. With `understudy route` in its place the stall was 18 ms.
The other sets a rebuild rate of 150 bytes a second, which a node now refuses with the reason.

## The changes

Most were attacked shortly before they landed, merged with each other. The *twin* changes its memory in many ways, and each of its answers is compared with the same program's on Linux.

| Change | Attack and seeds | Result |
|---|---|---|
| Spent segments go with a reset; jammed gateways; tries are kept without a majority | A server answers and closes with unread input, while five gateways are cut off or lose up to 60%. 81104, 81111 | All 5,900 answers came whole. So did 2,900 at e60a4401, so this trial doesn't reach the bug that was mended. |
| The same | Six gateways, as above, twice. Eleven one-way cuts. A gateway dies while a backup is dead and the other's heartbeats are lost | Waits of 1.1, 2.1 and 1.0 s at most. |
| A log waits for its checkpoint, and a checkpoint may begin ahead of the log; the verdict *stuck* | A heavy writer and the twin, with slow, hung and full disks before power cuts, stopped replicas and SIGTERM. 81107, 81109 | 35 faults, 478,000 answers, all right. Alone the longest wait was 1.6 s. Beside three clusters the forking server waited **4.7 s** after a power cut. |
| A spoilt rally is followed sooner | Three and five replicas reboot again during a rally, some with an old disk. 81109, 81111 | 33 rounds, nothing forgotten, 1.9 s at most. Before the change, 21 other rounds had 2.9 s. |
| Adoptions, new pages written through the file, rests between slices | Short faults of eleven kinds, with the twin. 81104, 81101, 81111 | 52 faults, and 9,600 right steps of the twin. On full cores the forking server once waited **6.5 s**, across a crash and a power cut. |

Only read: the deposing of a primary after 10 s of work, `modify_ldt`, and signals in `poll`.

## The final runs

They used the release build of 28dbb621. Each had eight cores, which were 70 to 94% busy in most large scenarios. The machine's load average passed 200, and its host withheld 12 to 38% of its CPU time.
So they took about twice as long as planned, and two are not whole. No stall was traced, and no earlier build ran in the same conditions, so a regression is not ruled out.

| Run | Result |
|---|---|
| The real disk, seed 30733001 | 20 of 27 held. A time limit ended it in the 24th. That one and the last three then ran apart, on a quieter machine, and held. |
| 2 GB, seed 14170002 | 14 of the 15 small ones held, and none of three large ones. It was ended in the fourth, as memory ran short. Redis loaded its usual keys from a dump, and the servers were filled side by side. |
| The last release's reproducers, five at a time | 39 of 50 ended in time, and 33 passed, among them all 18 for losses and wrong answers. Two failures are the outdated scripts, which pass as adapted. |

| Waits over 3 s | Real disk | 2 GB |
|---|---|---|
| No gateway | 6.9 s | 6.6 s |
| Crashes | Forking 5.4 s, from its first request | Forking 161 s, with requests unanswered at the end; Redis 9.5 s |
| Drains | | Redis 6.6 s |
| A power cut of two | Forking 67 s, Redis 34, threads 7.1 | Not run |
| A power cut of three | 12.3, 7.2 and 5.0 s; at 1 GB, 6.9 | 22, 20 and 15 s |
| A close behind a child | 5.6 s, where Linux took 2.8 | Not run |
| A flood | 5.8 s | Not run |

The other four reproducers that failed had passed at e60a4401, three at a time. Two lost racks waited 5.0 and 3.8 s, and a starved primary 3.7 s. A burst of stores raised a median wait from 11 to 48 ms.

**The collapse at 2 GB.** The forking server gave 4,000 answers a second until its machine crashed. For the next 160 s it mostly gave 14 to 400, through further failovers, and `status` called it overloaded.
[An earlier check](checks-of-the-third-design.md#findings) saw the like. A wiped node's three copies were 50 to 95% done after 90 s.

**The 2,673 forgotten writes** of the power cut of two are [the judge's known mistake](checks-of-the-faster-paths.md#the-56-forgotten-writes): its last read overtook writes that still waited.
This time the record was judged again, by the times of answers. All 156,413 reads and writes on the keys' own connections were right. None of the 20,000 last reads lacked a write that was answered before it was sent.
