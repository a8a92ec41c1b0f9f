# Three old disks did not believe a gateway that spoke of a group with another secret
Area: Replication

- **Showed.** All copies were lost, and a recovery went on from an empty one. Later all three disks were rolled back to before that loss, and one of two gateways restarted. The old disks rallied, though the other gateway knew better.
- **Found by** the simulator: one seed of 25,000, in the mix `old-disks`.
- **Cause.** A group that is founded on an empty copy makes a new [secret](false-witness.md). To the old disks, the gateway's record then looks forged, and counts as silence. That gateway itself lets nothing of theirs out.
- **Fix.** A replica whose log is empty refuses the order. `understudy recover` never offered one, but the node's API took it. Every other copy has its group's secret, and a recovery keeps that.
- **Test.** `scripts::disks_from_before_an_order_*`, and `no_group_is_recovered_from_an_empty_copy`, in `replica`, which replaces the test that such a group gets a secret.
- **Cost.** A service with no copy at all must be removed and run anew, as the command already required. A simulated run that has destroyed every copy now ends there.
- **Left.** A copy that has not run since the first release has no secret. If the others made one without it, and it is recovered alone, the same holds for their disks.
- **Weighed.** The old disks can't tell that record from a forged one, and to believe it would let any gateway's key hold any service again.
