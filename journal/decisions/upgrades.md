# Upgrades: write the old format until everyone reads the new
Area: Operating and security

- **Problem.** During an upgrade a service's replicas run two releases, and any may have to take over.
- **Choice.** Go on writing the old format until every node reads the new, and let each connection speak its older end's version.
- **Result.** It costs nothing between equal releases. Authors must translate in both directions.

Saved state is positional, so almost any change to a kernel type is a new format. During an upgrade a
service's three replicas run two releases, and any of them may have to take over.

**The option that I dropped** was to upgrade an image when a new release promotes it, and to keep old nodes from
leading after that. It needs a translation in one direction only. But one failover early in an upgrade can then leave
a service whose backups hold bytes that they can't run: `protected` in name, and down at the next crash.

**Chosen.** An image is stamped with its version. A release translates records both ways between its own types and its
predecessor's format, and a primary goes on in the format that it found. The controller raises each service's version
once every node of the fleet reads it, and the primary converts all records in one ordinary epoch, so a crash
there is like any other. Raising it when a service's own three members are ready was the other choice. Early in an upgrade
that would leave such a service few nodes to move to, and would end the chance to go back.

**Cost.** None while the image is in the build's own format. Otherwise each changed record is translated at each cut.
Authors must write both directions.

**What is tested.** There is only one real version so far. Test builds can play a later release, which scrambles every
record, so that the earlier one really can't read it. That tests the mechanism, and not anybody's translation: the stored
snapshot in `tests/fixtures` is there for that. So is a replica's folder, with a checkpoint and a log.

## Messages

At first two protocol versions refused each other, so any change to a message meant stopping the whole cluster.

A version for the whole cluster, raised like the state's, would need every process told at the right moment, gateways and
replica processes without etcd included. Messages, unlike images, are not kept, so no one else has to agree: **each
connection and tunnel session takes the older of its two ends' versions,** from the greeting that it already had. The newer end
translates inside the transport, so no other code knows of two versions. Equal versions cost one branch. The price is
that a connection's first frames wait for the peer's greeting.

Epochs are the exception, since they are stored and passed on as they were written. They go with the state version.

The rehearsed release scrambles its messages too. The upgrade test runs nodes and gateways of both releases side by side, under load.

## From 7ba0775

Signed records and successors change what nearly every message means, so protocol 5 does not speak 3, and all daemons restart once. That makes a translation back needless: state version 1 is only read,
and an image is migrated in the first epoch after its program is restored. A crash there is like any other, and leaves the old records.

**The test builds that release from the history** (`scripts/build-releases`, 16 minutes of a core), and lets its own `dev up` make the cluster. Stored files would cost no time, but they would put private keys
that expire into the repository, name one machine's libraries, and have no living client. A copy without the history lists those tests as ignored.

**Services in `memory` mode** could not go on after such a restart, since their disks can't show that they have everything.

| Way | Verdict |
|---|---|
| `update --durability disk` first | The old release refuses it. |
| A marker that names the last acknowledgement | The old release keeps none in that mode. |
| `recover --accept-loss` | It loses nothing after a sync, but resets every connection. |
| Let `--trust-disks` cover it | That is documented as refused there, and an operator who gave it after a real power cut would lose answers unawares. |
| **Stop the gateways, `exec sync`, and then `recover --synced`** | Nothing leaves after the sync, so the disks have all that a client saw. It needs all three disks, and rests on the operator's word, so it has an option of its own. |

With four nodes on a crowded machine, the longest wait was 13.9 s, and all 9,386 answers were right. Clients' timers fire at about 7 and 14 s, so that figure is coarse.

**An independent check by a model** upgraded real daemons of 7ba0775 in three more ways. One had a backup cut off during the `sync`. One cut the power again 0.7 s after the new release had started.
In both, a forking server with threads, shared memory, a lock and a terminal answered one connection in each mode, through a later failover and a drain: all 6,571 answers were right. A stopped service and an old export went on too.
The third had a service that the old release had recovered, which was recovered again, and one that it had left half founded, which `rm` and `run` mended. `--synced` without a sync was refused while a gateway knew better.
The upgrade restarts the gateways, so there nothing can notice a `sync` that was left out. If etcd's members are not restarted, the nodes are refused there, and only their logs say so.
