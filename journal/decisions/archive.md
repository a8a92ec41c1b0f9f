# The archive
Area: Running a program

**The problem.** A trial as the fleet's operator found no way back ten minutes. `rm` was final, and a program's crash took its memory on all three machines. [Backups](backups.md) can't be made that often: each one of a busy service stores its whole size, so a round of the fleet is 2.6 TB.

**Choice.** A daemon with no vote asks a backup replica, every 5 s, for an export of [the lines that have changed](changed-lines.md), and keeps those as files. Under the reference load, through crashes, pauses, drains and restarts of the archive, 100 random times each came back as a state in the clients' record.

## What each step deletes, ends or starts

This was written before the code. Earlier features of this kind were behind most of our losses, since they acted on silence.

| Step | It deletes, ends or starts | On what saved evidence | If it is interrupted |
|---|---|---|---|
| A point | nothing of the service's. Two empty epochs are committed | `--archive` in the node's assignment and in the committed spec | a file with no name, deleted at the next start |
| Naming a point | a time can be restored | a commit of the same term after its instant, which has a witness; the file and its base files on the disk | as above |
| A step in the place of a base | nothing | the last point's term and index, in its file; the replica's own history leads from there | |
| A fold | nothing: it adds a base | the steps add up to the replica's digest | the steps are still there |
| Expiry of old points | all before one base | that base was just read whole, and later points in the folder cover the `--archive` that the latest of them has | the latest go first, so what is left is a history |
| The mark of an end | starts a clock | a control daemon has a tombstone, or a record without `--archive` that no node is ahead of. A record that is missing shows nothing | it is asked again. A later point voids the mark |
| Expiry of an ended service | all of its points | that mark, and `--archive` since | the mark goes last |
| Deleting a base file | one blob | the label of every point that is left has been read, and none needs it | it stays until the folder goes |
| `restore --as` | starts a service with a new name and address, which can call nobody | the operator's word; a point that was checked whole | as `import` |
| `restore` of a removed service | starts it at its old address | the same, and the usual rules for [an address](../../docs/internals/records.md) | as from a backup |
| `restore --accept-loss` | ends the service, behind the fence of a recovery | the operator's word. A point of the present is taken first | the old service goes on |

Silence does one thing: it raises an alert. Only the expiry of an ended service reads a clock, and [two machines must agree on that](../runs/check-archive.md).

## The archive asks, and the replica remembers nothing

The first sketch had a backup push its changes, from a view of what it had last sent. That needs an election of the sender among the backups, the archive's address in every assignment, acknowledgements, and a replica's credentials to be good at another daemon. With the archive asking, all of that is one request with the last point's position. Any backup can answer it, since pages know their lines since any index. A slow archive asks less often, which is all the back pressure there is. And another cluster's archive will need only a certificate of this one.

The price is two commits for each point, as for an export: one so that the point is fresh, and one so that no rally can forget it. An idle service therefore cuts epochs every 5 s, and a third one, since its backups would otherwise learn of the first commit only after a second.

## Decisions

- **Bases are not chunks of a vault.** Sharing chunks would make an idle service's bases free. But a gigabyte is 7,500 files and 10 s of CPU, a busy service shares nothing, and a sweep needs the folder to itself. The archive uses the vault's format file, key and sealing, with one file for each point. It hands a point out as an ordinary export, and `restore` goes on as from a backup.
- **A fold adds a base at the newest point, and doesn't rewrite the oldest.** With one base, a restore would read a day of steps, 26 GB. Now it reads at most twice the state, expiry is deleting files, and a damaged base is made up for by the one before. That takes about twice the disk.
- **Retention is counted in points.** By the clock, an archive that had been cut off for a day would delete all that it had, just when the site may be lost.
- **A shorter `--archive` comes into force by a second in each second.** At first it counted at once, so `--archive 1m` for `1d` would have deleted a day within two minutes.
- **A digest only now and then.** It is a pass over the whole state, so at each point it would cost a backup several percent of a core. It comes with a fold, each hour, after a gap and with a new term: after `recover --trust-disks`, one index may stand for two states. A restore compares the last digest on its way.
- **Each name has both ends of its instant:** its time, after which it has nothing, and a lag, before which it has every answer. So "not later than asked, and not 10 s older" holds on a slow machine too, where a time is refused instead.
- **LZ4 on the wire, and zstd on the disk.** The replica links LZ4 already. Steps as XOR with their old bytes would save about a fifth, and need the view that the replica no longer keeps.
- **Steps don't name base files.** At first they did, as any export does, and an idle Python with 3,700 copied files took 73 kB a point. The list now travels once, with the spec.
- **A crash's mark is on the last point in which the program was alive.** The first try marked the last before the count of restarts rose. But a program that waits for its restart, or writes its core, is still reported as running, and the mark's copy had nothing in it. A point now asks the saved kernel.
- **A backup that has just been copied is asked last.** All of its pages are stamped with that copy's index. Under faults, three steps in forty had the whole heap.
- **A key is optional,** as for backups, since a lost one loses all history.
- **Tests' clusters have no archive unless they ask for one.** `dev up` has.

## What was measured

All on four cores of a busy machine, with disks in memory and the optimized test build.

**Faults.** `dispatch` at 64 MB had the reference load for 3.6 minutes, through crashes of primaries and backups, pauses, cuts, drains, restarts of the archive, a crash with the control plane down, and a pause of the archive for 36 s. Only that last left a gap.
Then 100 random times were restored as copies. Each had the count of answers that the clients' record allows for that time, and the right values for some 10,000 keys. In 94 the hash of the last answer was the record's too: in the others the copy had gone on with requests that it had already read. Another 19 times fell in the gap, and were refused.

**Cost,** for one service of 1 GB at the reference load, in turns of 25 s:

| | Without | With | Without | With |
|---|---|---|---|---|
| Replicas and other daemons, cores | 0.89 | 0.95 | 0.86 | 0.85 |
| The archive, cores | | 0.008 | | 0.009 |
| Sent, and stored, MB/s | | 0.44, 0.40 | | 0.44, 0.40 |
| p99, ms | 8.5 | 9.1 | 7.9 | 8.7 |
| Longest wait, ms | 24 | 41 | 16 | 43 |

The first point took 10 s, and a check 2 s. An idle point has 3 kB.
A full machine and a rewind of 2 GB were [measured later](../runs/what-a-full-machine-waits-for.md). The cause of the longer waits was not found. One guess is that a backup copies each granule's table if it applies a batch while the point's view is alive.
