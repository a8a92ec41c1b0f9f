# The checks of the fixes for known losses
Area: Independent checks

**In short.** What each found, and what the horizon costs in last requests.

Each group of fixes had an independent check by a model that wrote none of its code. Each ran real clusters with scripts of its own, judged the tests that had been changed, and mended what it found. Those mends have tests, and no second independent check. The machine's load average was mostly between 100 and 200, on 32 cores.

| Group | Tried | Found and mended |
|---|---|---|
| The order of input | About 35 clusters, beside 0.3: one to three gateways, delay, jitter, repeats, freezes, crashes, holds, handovers, mixed releases | Two undos: a frozen gateway's backlog during a replay, and a silent gateway's drift. Lost last requests in a replay. A vanished client that delayed all others. |
| Updates and rollouts | 280 operations with faults, 117 of them on mixed releases; 267 changes of random trees | Seven, of which four could mix a store: `--keep` through a link, an undo under a new log, and two ways in which 0.3 dropped a `--keep`. |
| Backups and environments | Sites that share a folder; renewal; a wiped and a restored etcd | Six: a drill that stood in for a lost site (twice), `--all` taking a living site's services, two saves with one name, specs in the clear after new certificates, a value in an error. |
| Realms and old disks | The upgrade in both orders; 6,362 aborts; eight rollbacks; 16 power cuts beside a dead gateway; real `dpkg` | A UDP listener kept its old realm after the upgrade. |
| The sandbox | 145 cases beside Linux; a program that checks its own memory, with drawn plans | A program that made a segment on a node without `modify_ldt` exited and lost its memory. |
| The primary and the simulator | The old code beside the new, line by line; fixes taken out again | A stop that spun. A check that excused any end of the program. |

**Changed tests.** Four sets had become weaker, and were put back: two deleted tests of the queue, one of which then failed; two undos that had been given a whole folder with `--release`; the impatient campaign's faults; and the time limit of the simulator's `lives`.
The simulator's pinned seeds play other runs now. Three that were tried passed without their fixes. Two of those have unit tests instead, and `leader_beyond` has none. The others were not tried.

**What the horizon costs.** More last requests are lost than in 0.3. None had been acknowledged.

| Requests that are sent with a reset, lost | Now | 0.3 |
|---|---|---|
| One frozen gateway, and a crash | 91 of 120 | 0 |
| A round trip of 60 ms, and a handover | 5 to 6 of 60 | 0 |
| The same, and a failover | 16 to 27 of 60 | 3 to 14 |
| A round trip of 30 ms | 0 | not run |

**The aim of less code was missed.** The queue and the realms are smaller, with nine fewer time constants. The options, messages, sealing and translation of protocol 6 add more than that.

**The first whole run of the tests,** at d4bf28e1, passed 5,722 and failed one, which had started before the release that it needs was built.

**The second,** at 773443db, took 24 minutes, passed 5,751 and failed one. After `restart -t 1` and a failover, a Python program had not printed the line of its handler for SIGTERM.

- **Cause.** CPython runs no handler for a signal that comes just before `time.sleep` blocks. The epoch that carries the program's "up" can have it at that point, and the next primary signals it at once.
- **Shown** on cores that were shared with busy loops, with a descriptor that notes each signal. In 3 of 253 restarts the signal was delivered and the handler didn't run, and no signal was ever missing. A program that is woken through such a descriptor handled 507 of 507.
- **The test** now has that program, with the same steps and limits. An independent check, by a model, noted that it no longer needs a sleep to be interrupted after a restore. `an_interrupted_sleep_says_what_is_left`, among the system calls' tests, demands that.
- **Seen by reading, and not mended.** A grace charges the time up to its first look in full, even if the sandbox has not yet taken the signal. That is under 1 s, and 0.3 does the same.
