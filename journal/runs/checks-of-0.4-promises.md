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
