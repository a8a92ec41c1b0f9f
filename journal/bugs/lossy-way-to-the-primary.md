# A primary was kept though its way to the gateways lost large packets, or a quarter of all
Area: TCP and gateways

- **Showed.** The primary's machine stopped receiving packets of over 1,400 bytes. Each request of 2,000 hung for as long as that lasted, and `status` said `protected`. With a quarter of all packets lost, clients waited 5 to 13 s.
- **Found by** an independent check of replication, by a model.
- **Cause.** A gateway took a relay only when grants stopped. Those are small, and one in many is enough.
- **Fix.** A gateway that has to send a segment again, or whose primary misses a confirmation, probes that service's nodes at full size for half a second (`gateway/src/daemon/trial.rs`).
  A way is lossy if a third of its answers are missing while another's are not. A backup then relays, both ways, until a trial finds the direct way sound. The two scripts' longest waits became 1.4 and 0.6 s.
- **Later.** An independent check of the fix found two gaps. A lost datagram is never overdue, so large ones now bring a trial each second. And eight lossy nodes queued for the one trial, for up to 7.4 s.
  A node that the gateway's survey has lost now needs none. Many nodes that each lose only a share still queue.
- **Weighed.** A handover. It needs a new message, and with each gateway missing another node it would never end. A detour deposes nobody, so a wrong verdict costs only a hop.
- **Test.** `lossy_ways::*`, and `a_backup_relays_for_as_long_as_*` in `gateway`.
- **Cost.** A gateway runs one trial at a time: 150 probes a second for three replicas, and none while nothing is overdue and no datagram is large.
- **Left.** Nothing in `status` tells of a detour.
