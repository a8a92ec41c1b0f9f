# An independent check of the parity, voting from the log, and changed lines
Area: Independent checks

**In short.** Two damaged blocks in a last batch can lose answers, as in 0.3; all else held.

By a model that wrote none of them. It ran real daemons under a load that checks each answer, with heaps of 70 to 90 MB, which give checkpoints that load on another thread.
Stopping that one thread held a load for as long as a case needed. The machine's load average was over 100, so the waits prove little.

## Two damaged blocks in the last batch

A backup's last batch was damaged in two blocks, while the third copy was behind.

| Then | Runs | Outcome |
|---|---|---|
| All three return, and the gateways have lost power too | 3 | Two went on. One took the disk for an old one, and held for `--trust-disks`, as `disk-repair` allows. |
| The primary stays dead, and the third copy never stopped | 3 | Went on, with every answer. |
| The primary stays dead, both others have rebooted, and `--trust-disks` | 2 | One went on with every answer. One was refused, since a gateway knew better. |
| The same, and the gateways have lost power too | 2 | **One forgot two answers.** |
| The same on release 0.3, with one block damaged in the batch and one in its double | 4 | **It forgot answers too.** |

So both guards are sure of one block and no more, and the fault model now lists the case. Their odds differ, for a batch of n blocks:

| Fatal damage | A double | A parity |
|---|---|---|
| Pairs of blocks | n² | n(n + 1)/2 |
| Pairs of neighbours | 1 | n |
| Once the log has been quiet for 3 s | as before | none goes unnoticed |

A double would have mended the very damage that lost the answers here. **Not built:** two interleaved parities would mend any two neighbours, for about 3 MB/s on top of [32](../decisions/disk-bytes.md).
Only a second flush for each commit would have all damage noticed.

## Answers from one usable copy

With two damaged checkpoints, the service answered until both loads had failed, and then held, with no wrong answer. Each of those answers was in two logs, and the leader's copy was sound.
That is the exposure that a running service has to damage that nobody has read yet, so it was kept, and the promises now say so.

## What held

- **During loads:** a second power cut, also with the leader's disk emptied; the death of the replica that was to lead; one damaged checkpoint, on a backup or the leader, or beside an empty disk; a drain of the leader; `rm`.
  `maintain`, `export` and `recover --accept-loss` were refused. A restarted process in `memory` mode forgot nothing.
- **Restarts:** an old disk beside one that was behind held until the primary was back. So did two full disks, until they had room. Syncs that failed halfway before a power cut lost nothing.
- **Release 0.3:** its checkpoints of 90 MB load on the other thread. Going back to it, node by node and all at once, set no store aside.
- **Changed lines:** three times a forking server's backup came back after a failover, was sent an increment, and was made to lead. All of 365,000 answers were right, and the scrub found nothing.
- **Random tests:** 24,000 torn writes, by sectors, many beside a damaged block; 2,800 seeds of lines that change back, with forks, roll-backs and copies, and most with resumed ones; 360 fresh seeds of the simulator with `--loads`.
  The first two are now tests. The older test of images did not notice a page that forgets lines when it joins two changes.

## Left as it is

- **Two torn writes of one batch can complete each other,** if they differ in only a few sectors. The first form of the random test had such entries. The first, unacknowledged write then turned up, or both did, and the store called itself damaged. Neither hides a loss.
- **`rm` tells the program and its clients nothing while both backups load,** since it takes the service to have no majority.

**Not tried:** five replicas, heaps of gigabytes, mapped files on real daemons, and going back to 0.3 with a batch that needed its parity. Applying in slices and the freeing of room had only these runs and a reading.
