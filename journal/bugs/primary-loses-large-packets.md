# Clients wait for a primary whose large packets are lost
Area: Replication

- **Showed.** For 12 s, every packet of over 1,000 bytes from the primary's machine was dropped on arrival. It was replaced, but clients waited 5.2 s, on four cores that were 97% busy. Two earlier runs gave 4.1 and 0.1 s. Nothing was lost or reset.
- **Cause.** Not established. Heartbeats are small, so presumably nobody suspects a primary that can commit nothing. The same loss towards the primary or a backup cost at most 0.2 s, and [at a gateway](../decisions/routing.md) 1.7 s.
- **Fix.** Every other heartbeat to and from a primary is padded to 1,150 bytes, so such a link is simply [a lossy one](../decisions/slow-machines.md).
- **Tests.** `slow_machines::a_primary_whose_large_packets_are_lost_is_replaced`, and one in `detector`.
- **Cost.** 14 kB/s each way, between a primary's node and each of its backups'.
