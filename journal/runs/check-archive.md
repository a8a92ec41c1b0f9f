# An independent check of the archive, by a model
Area: Independent checks

**In short.** A clock that jumped deleted a history; what held; and the filter of a small path.

It went by the manual, on a crowded machine, with small services: Redis, a forking Python server with SQLite and mapped files, and one that maps, discards, truncates and forks at random.

## Found

**A clock that jumped deleted one history, and misdated the others.** The archive's clock was an hour ahead for 22 s. A removed service with `--archive 30m` lost all its points at once, and so would the past of any service that had been rewound.
Afterwards each point of a running service was dated a millisecond after the last, an hour ahead, so `--at 5s` was refused. That would have lasted as long as the jump was wide.

| Option | |
|---|---|
| Expire by the time that the daemon has run | a long `--archive` would never end, given restarts |
| Take the earlier of its clock and a control daemon's | a control daemon that is behind would date points too early, and a rewind would then keep the slip |
| Take no points while the two differ | one wrong clock of three would stop all archiving |
| **Count on from when the two last agreed** | neither clock can do harm alone. Only an archive that starts with a disagreement has no time, and says so |

A difference under a minute still passes, and so did [a jump of both clocks](../bugs/last-open-losses.md#two-clocks-that-jump).

**A lost base file was not listed, and could take an hour to come again.** With `blobs` deleted, `restore` refused, but `--list` and `status` showed nothing. The next point brought the program's own files, but not the system files that it had claimed, which only a point with a digest lists. Now such damage is listed, and makes a check due.

**A time after the year 9999 made a request of the archive panic.** It is now refused as it is read.

## What held

- 18 points of Redis and the forking server matched their clients' record, through a crash, a drain, a cut, two power cuts and restarts of the archive. None was later than asked, and the oldest lacked 5.6 s. 15 points of the third server matched its own checksums, across a fold and an expiry.
- Two rewinds in a row, undoing each, two at once, a rewind with all three disks wiped, and twelve that were killed at different moments: each left the old state or the chosen one.
- A name that was used again, and an address that was taken, were refused with the reason.
- A copy of a Redis that followed another could not call it, nor after a failover or a restart. It did not get a removed service's address.
- A changed byte, a swapped step, a deleted folder, and a full or frozen archive: named, with no wrong state, and points went on afterwards.
- A wrong, empty or missing key is refused, and changes nothing. A viewer can only list. Nodes, gateways, control daemons and archives can't even do that.

Not tried: large services, a second archive, and `recover --trust-disks` after commits were lost.

## The filter in the test of a small path

The test was wrong, and its replacement is stricter. Between two namespaces, the old filter dropped a train of two datagrams of 738 bytes, which any such path carries, and passed one of 1,500 bytes and a train of two of 1,480. The new one passes just those of up to 1,400.
