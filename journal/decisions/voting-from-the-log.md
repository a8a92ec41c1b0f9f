# Voting from the log, and loading the leader first
Area: Sharing machines

- **Problem.** After a power cut, a service of 2 GB answered after 6.8 to 8.8 s. Each of its three replicas read 2.3 to 3.3 GB before it said a word, and a rally needs all three. A real machine has 24 replicas on one disk, of which eight will lead.
- **Choice.** A replica with a large checkpoint reads its log and joins. Its image loads on another thread, the best log's first. It can lead only once that is done.
- **Result.** See [the figures](#figures).

## What each word proves

| | It says | Needs the image |
|---|---|---|
| A hello | where this disk's log ends, and whether the replica could run the program (`whole`) | no. While it loads, it is not whole |
| A vote, or a pledge in a rally | that the term is saved, and that this log is no better than the candidate's | no |
| An acknowledgement | that these entries are on this disk | no |
| A candidacy, a copy, an applied epoch, a report to the node | that the image is there | yes |

The proofs of elections and rallies compare positions only. The winner has all that was committed because its log is the best and its image is loaded, whatever the voters' checkpoints hold.

What is new is that an acknowledgement no longer follows a reading of the checkpoint beneath it. If that turns out damaged, the history is that of a sound disk which is lost just after it has acknowledged, and the commit's other disk has the entry.
That was always possible: a running replica never reads its checkpoint back. With two damaged checkpoints, a service now answers from one good copy until those loads fail, and then holds, where it used to hold from the start.
[A scrub](../bugs/unread-checkpoints.md) has since been added.

## Options

| | |
|---|---|
| Only order the loads | A rally of all disks needs all three heard, so one service gains nothing. On a machine, every replica is then needed, and there is nothing to order. |
| Elect first, and have the winner load | A leader that can't load must then give way, with timers for how long it may take. The others would have saved a term for nothing. Not built. |
| **Load the best log first, and elect only the loaded** | No rule of consensus changes: `whole` already kept a half-copied replica from leading. The order of loads is only advice, and a wrong order costs only time. |
| The others load at once, unless their own machine's disk is booked | It is better where each machine has an idle disk of its own: all three copies are back after one load, and not two. It gains nothing where machines share storage or cores. First answers come first, so they wait, for at most 15 s. |
| Judge a failed load in the running process | It has rules for reads that fail twice, and for second chances. Ending the process, and having the next load first, keeps those in one place. It costs a damaged replica a second try. |

A log with an increment in it still needs the image first, as does a checkpoint of under 64 MB.

**The costs.** For as long as the backups load, a second failure waits for one of them, and `status` still says `holding`: a replica reports nothing before it has loaded, so that no drain or upgrade counts on it.
A backup takes at most 256 MB of entries meanwhile, and applies them in slices between its acknowledgements.

## Checks

With `--loads`, each simulated process that has a checkpoint loads for up to 1 s, pauses without a limit when its replica says so, and fails one time in ten. The storms wipe disks meanwhile. The model `group` lets the disk of a restarted replica turn out empty at any later step.

600 seeds each of seven mixes, 400 each with five replicas and with changing sizes, and 600 with `--files` found no fault in the replica. They found three in the simulator's own loads:

- It kept one flag for all the groups on a machine.
- It let a founder create its group before its load, which the product does only afterwards.
- It restarted a failed load in no time, so that a scenario took the service for protected, and struck a second machine in `memory` mode.

## Figures

The threaded server at 4,000 requests a second, with three nodes on one disk. Times are from the last daemon's start.

| 600 MB on four cores, a development build, one run | s |
|---|---|
| The leader has loaded; alone, a replica takes 0.8 | 1.3 |
| It has applied its log, and is promoted | 1.5 |
| Every connection has had an answer | 1.8 |
| The backups have loaded | 2.2, 2.3 |
