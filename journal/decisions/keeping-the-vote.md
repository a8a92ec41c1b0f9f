# Keeping a vote through a restart, and memory through a full disk
Area: Failover

- **Problem.** With one machine dead, a restart of one process held a service for good, and two full disks or two failed sandboxes did the same.
- **Choice.** A marker in the machine's memory lets a process keep its vote; a broken disk is retried; a failed sandbox no longer ends its replica.
- **Result.** Each case goes on with its connections, within 3 s in the tests. The model finds no new wrong answer in 8.0 million states.

All three had one cause: a replica threw away what it knew whenever anything went wrong, and came back as a stranger. That is safe, and
is one more lost copy.

## The marker

It has the replica's id, term and vote, and the position of the last stored entry. Options, of which only the last was built:

- **A counter on disk and in the marker.** It needs a write to the log with every sync, and a change of format.
- **A new id, and a rally of two that vouch for their predecessors.** The same proof, with a change of membership and a new term for every restart.
- **Always keep the id, and vote by the marker's position** whatever the disk has. This would cover `memory` mode too, but a replica
  with an old disk would vote before it had caught up, which we promise that it doesn't.
- **Keep the id if the log contains the marker's entry.** By Raft's log matching that is all that a voter must remember, whichever disk it is from.

My first rule compared the log's end with the marker, or accepted any disk with a later term. Both are wrong on paper: a disk from before an
earlier restart can have a later term, or a later last entry, and lack what was acknowledged since.

The model has three new flaws, and finds a lost answer with each: ignoring the marker, advancing it after the acknowledgement, and taking the term
from the disk. It also lets a majority rally whenever no disk has been ruined, which is what `recover --trust-disks` claims. Its states in `disk` mode
are now 8.0 million. The planted bug `keep-vote-on-old-disk` makes the simulator promote a stale replica.

**Found by the simulator,** in 4 of 15,000 seeds: an isolated primary goes on cutting epochs, so the replica that was told to trust the disks was no longer
the best, and the one that was had not been told. Now all are told, and a rally that is outdone ends at once, not after 2.4 s.

## Disks

Closing the store and opening it again would verify everything, but reads the whole image at each try, into a second copy. So the store stays open, and
repeats the step that failed: the write and its sync, never the sync alone, and then a read. The replica needed no change, since it already bounds
what waits for a slow disk. The new test found that `status` said `degraded` while nothing committed, since a primary counted its own stuck disk as current.

## Back-off

A count of fruitless terms that the group agrees on would need a write to the log by the very primaries that fail. Each replica's own count needs no
message but one bit, which keeps a primary from handing over to it, and gives each machine one try at once.

## The `raft` crate

We used five of its rules, and reached them by writing its fields. Its public interface wants ticks and owns the sending, which
[the first entry](replication.md) had rejected. The rules are now 150 lines of `consensus.rs`, where the adapter had 233, and `protobuf` and `slog` went with the crate.
