# Keeping a copy that was given up
Area: Sharing machines

- **Problem.** A node that was away for over 15 s deleted its replicas on its return, and balance then sent it services whole. An unplanned reboot copied everything twice.
- **Choice.** Keep the folder for an hour, and use it only as a source of pages for a new, empty replica. Balance and repairs prefer such a node.
- **Result.** One of four nodes is off for 20 s, beside idle services of 128 MB. It gets its three back for 0.7 MB of copies, and not for 385. After 1.2 million requests to a heap of 1 GB, in which 60 MB of lines change, a node was sent 66 MB. Each is one run, on one machine.

## What each step deletes, and on what evidence

A kept copy is a cache: it is in no report, no count of copies and no recovery. So only the first step needs evidence, and it has what it had.

| Step | Takes away | Because |
|---|---|---|
| Giving up | the replica: its process, marker and assignment | etcd has a later placement without this node, which the controller writes only when all voters are current and have saved their seats. The folder is kept only if the record is live, the node is not drained, and the replica had a sound copy |
| `rm`, a recovery | the kept copy | the node's roster has no live record of that id. It is brought up to date on each contact with etcd |
| A drain | all of them | the node's key in etcd. The drain waits until the node's record lists none |
| An hour, a clock that goes back, want of room | the oldest | the node's own clock and disk |
| A new replica | the kept copy, once read | it renames the folder before it reads, so one that ends the process is never read again |

An interruption leaves a folder without an assignment, which is deleted as before, or a kept copy with files missing, which is damaged or merely older.

## How it comes back

| | |
|---|---|
| Put the store back, as if the node had only been off | It would cost no disk writes. But its log has an old membership with its own seat, and its name would count in a rally. Two such disks are a majority of a group that no longer exists. |
| The same under a new name | No rally counts it. But `recover` would be offered an hour-old copy, and every rule about empty newcomers would need a second look. |
| **Read it as a copy that has lost its source** | The protocol sees an empty replica and one whole copy. Resuming [exists](../bugs/restart-and-copy-stalls.md), its source checks the history, and 0.3 can be that source. |

The price is that the image is written to the disk again, and that records are sent whole, which matters for a service with millions of files.
Only entries that the log itself shows to be committed are applied. A disk that was rolled back is then just an earlier state, and costs more lines. Any failed checksum drops all of it.

**The replacement can't tell what has changed,** since all its pages date from its own copy, and it is often the backup that is asked first. So such a source [declines](repairs-at-budget.md#which-source), and the primary is asked.

**Moving back** happens only where balance would move a replica anyway, so the nodes that give a service back, and keep their own copies in turn, don't draw it again. Meanwhile a node takes no stranger.
It is greedy: in a made-up fleet of 40 nodes, 4 of the returning rack's 120 places went to other services, the smallest first.

The simulator keeps a deleted replica's disk, a third of them rolled back, tells `reconcile` of it, and checks that each copy which goes on from one descends from it.
