# The promises of 0.4, checked from outside
Area: Independent checks

A model that wrote none of the code listed the promises, recorded what clients sent and got under faults, and judged that. Its two fixes, below, have had no independent check.

**No run lost a confirmed update, reset a connection by the system's fault, or acknowledged anything early.** In one, a forking server let seven aborted writes undo confirmed ones, [as the fault model allows](#aborted-writes-in-a-forking-server).
**The promise of 3 s broke often.** One cause was a bug in elections. The other stalls prove little either way: the runs shared six cores of 32, which compilers kept 85 to 100% busy, at a load average of 100 to 320.

"Release" is the release build of 60abcd99. "Dev" is the optimized development build of the commit that is named. Every run is listed, and none was repeated to make it pass.

## What is promised, and what tried it

| Promises | Tried by |
|---|---|
| The requirements' five, and `no-reset`, `no-gap`, `no-duplicate-effect`, `no-forgotten-answer`, `output-commit`, `one-releaser`, `hold-without-majority`, `clocks-go-forward`, `catch-up-first`, `saved-stays-saved`, `no-silent-loss`, `outside-kill-is-a-fault`, `files-are-intact`, `stall`, `one-fault`, `restart`, `full-disks`, `heavy-writers`, `disk-repair`, `gateway-loss`, `no-etcd-needed`, `drain`, `re-protection`, `rack-loss`, `stop-hands-over`, `power-cut`, `no-crash`, `placement`, `dev-is-sealed` | [the standard set](promise-checks.md), most of them also by the campaign |
| `no-stale-request`, `calls-out`, UDP, five replicas, `maintain`, `kept-copies`, `upgrade`, `rollouts`, `once-or-not-at-all` for updates, `one-instant`, `backups-restore`, `archive-rewinds`, `restore-or-go-on`, `takeover-once`, `one-site`, `viewers-only-look`, `environments`, `clear-errors`, `--connect-to` | the ledgers, below |
| `whole-epochs`, `commands-succeed`, `unmodified`, `limits`, `exits`, `health`, `locked-doors`, `stolen-keys`, `jailed`, `confined`, `dumps` | only in part, by reproducers of earlier bugs and the campaign |
| `copies-are-compared`, `slow-is-not-dead`, `no-needless-failover`, `stand-ins` | only in passing: no difference showed, and crowded cores caused many handovers |
| `same-files`, `back-off`, `idle-is-silent`, `no-growth`, `own-address`, `logs-reach-the-journal`, `renewal`, and a fleet's size | **not tried** |

## The standard set

| Run | Build | Held | Broke |
|---|---|---|---|
| The 15 small scenarios, real disk, seed 7301 | dev, 60abcd99 | 14 | a time with no gateway, 6.9 s |
| All 27, real disk, seed 7302, 2.7 million answers | release | 21 | no gateway, 6.8 s; power cuts of two machines, three, and 1 GB: 4.5, 7.5 and 3.1 s; a close behind a saving child, 5.2 s against Linux's 2.0; processes left by `dev down` |

Those stalls are all listed. A first start of the small scenarios set up nothing, since the build had been copied in part.

**The processes that `dev down` left** showed twice, and were gone when looked for. The judge finds them by their network namespace's number, which Linux gives to the next namespace, and other clusters were starting. That cause is inferred. It now holds those namespaces open, and prints the commands.

**At 2 GB the standard set was not run,** for want of memory. Each server had a cluster to itself instead (release, seed 7303, disks in memory), with 4,000 requests a second and 20 clients that give up after 1 s.
Its primary was killed, paused, wiped and cut off, beside slow and late machines. Then came a drain, and a power cut.

| Server | Longest wait in single faults and the drain | After the power cut | Aborted writes that undid confirmed ones |
|---|---|---|---|
| Threaded | under 1.8 s | under 1.8 s | 0 of 40 resets |
| Redis, saving | 1.9 s | **10.0 s** | 0 of 217 |
| Forking | 1.3 s | **4.6 s** | **7** of 120 |

Two of Redis's replicas had to load their images before they could vote, which took 6.5 s. One had just caught up by an increment, which can't be replayed without the image.

### Aborted writes in a forking server

All seven came within 3 s of its return from the power cut, with about 55 processes. By the capture, the service had acknowledged two of them over 0.5 s before the newer write was sent. So the program had them, and its children ran in an order of their own.
Four more were reset within 40 ms of being sent, and one during the hold, so no ACK dates them. That they too went in in order is inferred, from Redis and the ledgers. This is [the known limit](../bugs/replay-at-once.md), which the fault model had put at hundreds of processes.

## The ledgers

The service makes each request, datagram and answer to its own calls an entry of a hash chain, with fresh randomness, so a state that was undone never comes again. It answers with that entry, and passes some on to a peer, to subscribers and to another service.
All that anyone has heard must be in the last chain, once and in order. From seed 4 on, each entry also changes 72 MB of private and shared memory and of mapped and written files, which the judge computes again.
Clients are patient, impatient (0.1 to 1 s) and UDP. Most rounds have a slow machine, or packets that are late, reordered and repeated. Each of 15 falsified records drew its finding. With restarts or restores, the order of calls is not judged.

| Trial | Seeds and builds | Longest wait |
|---|---|---|
| Calls and UDP, with crashes, drains and power cuts | 2 (dev, 60abcd99) | **3.03 s**, after a power cut |
| Five replicas, two faults at once, and resizes | 2 (dev, 60abcd99), 6 (release) | 0.9, 2.0 s |
| Rollouts that restart, some bad or interrupted, with each start counted | 2 (dev, 60abcd99), 3 (release), 12 (dev, ab81c04c) | 1.5, 2.0, 0.9 s |
| Backups and the archive, as copies and in place, some interrupted | 2 (dev, 60abcd99), 3 and 6 (release), 11 (dev, ab81c04c) | 1.4, 1.7, 1.1, 1.8 s |
| A viewer, a revoked admin, an operator's slips, and `--connect-to` | 3 (release), 12 (dev, ab81c04c) | **16.2 s: [a bug, now mended](../bugs/both-stand-aside.md)**; 1.6 s |
| Nodes that return, some with old disks | 4 (release) | 1.2 s. Once the copies had not moved back in 40 s |
| Maintenance, SIGTERM, and two faults in a row beside a slow disk | 7 (dev, e92282aa), 11 (dev, ab81c04c) | 1.9, 2.8 s |
| The upgrade from 2f1c1fe4, node by node, with a fault at each | 5 (release), 10 (dev, ab81c04c) | 1.0, **3.7 s** |
| A second site: a takeover that meets a fault, and the first site's return | 8 and 9 (dev, ab81c04c) | **5.0 s** after a power cut; **6.6 s** as a node and a gateway returned |

These 19 runs had 338 faults, 890,000 requests by TCP, 255,000 answers by UDP, 167,000 calls, and 7,000 requests that were given up. None had a wrong byte or answer. The takeovers lost 2.1 and 7.6 s of answers, and the first site stayed silent.
In the stalls of 3.03, 3.7 and 6.6 s, `status` blamed an overloaded machine, and just before the last the primaries got under 0.1 cores. They were not traced further.

Four runs with seed 1 are not counted. Two reported resets and duplicates that were the script's own: its peer left before the last read, and it counted two ports as one.

## The reproducers of earlier bugs

Of 273 commands, 255 ran, two or three at a time on two cores, and **243 passed.** All 157 of classes A, E, H, L, W and X passed (dev, 60abcd99), which have the losses and wrong answers. The rest ran on the release build.

| Failed | With |
|---|---|
| Both sites answer after a restore from a backup | It is refused without `--site-is-off`. With that, given falsely, both answer, as documented |
| A planned move to another cluster | 84 resets: that is not built |
| A forking server with 700 impatient clients | down for 40 s after a crash, and 15 s after `maintain` |
| Workers on a shared heap | 9.1 s |
| A starved gateway, in two scripts | 19.6 and 9.3 s. The second held in the standard set, with 2.7 s |
| A lossy path; a `cp` of 20,000 files; a repair under `--cpus 0.1` | 5.2, 7.3 and 3.1 s |
| PostgreSQL; a busy JVM | 5% of the native rate; 23 s |

The last ten judge time, and had far fewer cores than they were written for. They need idle ones. So do the 18 that did not run, all about stalls, of which the standard set has five.

**A pass that proved nothing.** The relay that delays packets for two scripts asked for a longer queue than this kernel takes, hid the error, and so dropped everything. One script failed twice to set itself up, and the other, of aborted writes behind a far gateway, passed.
With the relay mended both pass (dev, ab81c04c). Among 6,355 resets, no write was undone by one from over 0.12 s before, on paths that differ by 0.08 s.

## The campaign, with impatient clients

| Seeds | Build | Faults | Findings |
|---|---|---|---|
| 7304 to 7309, two at a time on four cores | dev, e92282aa | 151 | The Node.js store exited in each round. The forking store stayed down in three |
| 7320 to 7327, one at a time | the same, with that store mended | 204 | The forking store stayed down in three. Stalls of 6.3 and 5.4 s as one round began. Nothing else |

Both were ended for time, in mid-round.

- **The Node.js store** had no listener for a socket's errors, so a client's reset ended it, as it does on Linux. The tests of `--impatient` use only the first two programs. It now outlives a reset (ab81c04c), and no test covers that.
- **The forking store** gave its eight impatient connections no answer for 50 to 118 s, to the end of the round in the one that was traced. There, an older connection was served all along, and the patient ones waited up to 45 s to be accepted.
  Its primaries got 0.02 to 0.2 cores. Each reset costs a fork of Python, and a child that ends with a traceback, so it took fewer connections than came. Alone in a cluster, on six cores that were 87% busy, it was well within a second of a standstill of 8 s. It later proved to [happen beside idle cores too](../bugs/heavy-once-clients-give-up.md).

## The last check

Another model that wrote none of the code repeated the check at 4f13040d, with fresh seeds. "Dev" and "release" are that commit's builds.
Four clusters at a time shared four cores, with their disks in memory, so stalls again prove little. "Busy" is those cores' share over the whole run. All 103 runs are listed.

**Within a site, no run lost a confirmed update, reset a connection, or acknowledged anything early.** Three things were new:

- A standby's copy grew 137 s old, which [is now mended](../bugs/archive-rests-after-faults.md).
- Aborted writes undid confirmed ones in [an overloaded server with threads](../bugs/overloaded-threads.md), as they had in a forking one.
- The stated limit of `restart` was out of date.

| Run | Build, seeds | Busy | Result |
|---|---|---|---|
| The ten reproducers of the order of a replay | dev, 8102 to 8107 | 76 to 99% | passed |
| The same | release, 8122 to 8127 | 46 to 77% | passed |
| 29 other reproducers: old and damaged disks, rallies, restarts beside a dead machine, aborts, gateways, twins | release | 31 to 93% | passed |
| Crossing votes | release | 95% | 1.2 s at most |
| The 15 small scenarios | 10 dev and 5 release, 8109 | 44 to 95% | 14 held. With no gateway, **7.2 s** |
| Ledgers: calls, nodes that return, maintenance | dev, 8108, 8110, 8111 | 88 to 90% | 2.8, 1.3, 2.7 s. Each of 15 falsified records drew its finding |
| Ledgers: rollouts, restores, five replicas, guards | release, 8132 to 8135 | 65 to 96% | 0.3, 1.2, 2.6, 1.5 s |
| The upgrade from 0.3 | dev, 8101 | 95% | **9.2 s** for Redis, and **5.3 s** for a ledger |
| The same | release, 8130 | 95% | 2.0 s |
| Two sites | dev, 8104 | 93% | **9.5 s** after a power cut. **The takeover lost 137 s** of one service, and said so |
| The same | release, 8129 | 95% | **7.8 s** after a power cut. The takeover lost 5.7 s |

The full-sized scenarios first ran beside three other clusters. To tell crowding from bugs, five then ran with other seeds, alone or as the others ended. All are release builds, but for the first.

| Scenario | Crowded: seed, busy | Longest wait | With room: seed, busy in the median | Longest wait |
|---|---|---|---|---|
| Threads, with impatient clients | 8112, 98% | **8.4 s; 67 writes undone** | 8146, 49% | 1.4 s |
| Redis, the same | 8112, 71% | **3.04 s** | | |
| Forks, the same | 8143, 95% | **26 s; 38 writes undone** | 8147, 33% | 1.5 s |
| Crashes | 8142, 92% | **3.6 s** | 8147, 77% | 0.4 s |
| Drains | 8142, 93% | **3.1 s** | 8147, 78% | 0.2 s |
| A power cut of two | 8142, 84% | **9.5 s** | 8147, 56% | 2.8 s |
| A power cut of three | 8142, 71% | **8.3 s** | | |

The forking server was overloaded before its first fault, with 0.06 cores. Of its 30 recorded old writes, 24 had been acknowledged before the newer one was sent. The other stalls were not traced.
**Not run:** real disks, 2 GB, the campaign, and the other full-sized scenarios.

### The last commits, by reading

None was found to lose an update, give a wrong answer or reset a connection.

| Commits | What was found |
|---|---|
| 1f3d2d25, 4f13040d: a replay's order | They change only turns. The horizon still judges each segment as it goes in |
| c29f59df: questions | No lease or fence has changed. `the_more_services_are_late_*` now has a living service beside the dead ones, and a new test has the case without |
| 7342fc0c: roll calls | An absence goes on record as soon as before. A dead witness is dropped later, but two pages still said 2 s, and are corrected |
| fa8546c1, ac455216: admission in parts | Each part is checked again as it is written. A repeat finds only its own command's services. A late refusal leaves the earlier parts placed, and says so |
| 4642f841: a stale backlog | It drops only SYNs |
| 42d4ca6e: clients that give up | One abandoned request in every other second exempts a true heavy writer. That is now a known issue |
| 18559388: rehearsed files | An update brings them again, and neither the latest spec's files nor those just offered are deleted |
| bbe13472: temporary folders | No user of one calls `exec` |
| fc3ca369, 6696d35c: two tests | Each keeps all of its assertions. A sandbox does refuse huge pages |

Some of that was then tried. Six runs of overloaded servers are [in that bug's file](../bugs/overloaded-threads.md).

| Trial | Build, seed, busy | Result |
|---|---|---|
| A refused update's file comes again, with nodes that free files in 1 s, and crashes, power cuts and undos | dev, 8140, 84% | All ten updates were right. Four came after every copy had gone |
| One machine is long dead, one of eight gateways dies, and a second machine reboots 2.3 s later | dev, 8141, 83% | **Two of four held,** until the dead machines returned |
| The same after 4 s | release, 8145, 51% | All four served |
| The same with two gateways, after 2.3 s | release, 8144, 57% | All four served |
| One and two power cuts, each as a standby's point is on its way | release, 52% and 96% | A fresh point came 2 and **37 s** after `protected`. An earlier start failed to set itself up, by the script's fault |
| The two power cuts, with the fix | dev of 808bcc1c, 71% | 3 s |
| Two cuts of the link instead | the same | 5 s |
