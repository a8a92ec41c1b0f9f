# Rights for each holder, and revocation by name
Area: Operating and security

- **Problem.** Any node could overwrite another's records in etcd, and no certificate could be taken back.
- **Choice.** Make each node and gateway a user of its own in etcd, and revoke by name.
- **Result.** A stolen key no longer costs the cluster. A first start needs a control daemon.

etcd's users have since given way to [a front](../bugs/etcd-rights.md). Revocation by name stays.

etcd knew a certificate only by its role, so any node could overwrite another's address and reports. And
nothing took a certificate back: one stolen disk meant a new cluster.

| considered | why not |
|---|---|
| nodes sign their records | another node could still delete or garble them |
| nodes write through a control daemon | every report takes one more hop, and a stolen key still reads etcd |
| a signed list of serial numbers | it needs the offline authority, and the serial of a certificate that has since been renewed |

**Chosen.** Each node and gateway is a user of its own in etcd. When etcd denies it, it asks a control daemon, which
knows its name from TLS, to enrol it. Revoking deletes that user and lists the name. Every daemon copies the list to a file
beside its credentials and reads that at each handshake, so replica processes need no telling, and a wiped etcd
is filled again from the control daemons' files.

**Cost.** A first start needs a control daemon. etcd fails the calls that are under way whenever rights change, so those are
repeated. `dev up` of 300 nodes, which all enrol at once, took 5.0 s on a busy machine; it had once taken 2.2 s.

**Found on the way.** One unreadable record made every control daemon drop its view and load it again, for ever. What
a node or gateway wrote now counts as absent if it can't be read.
