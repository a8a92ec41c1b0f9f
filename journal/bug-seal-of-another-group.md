# Three old disks do not believe a gateway that speaks of a group with another secret

- **Showed.** All copies were lost, and a recovery went on from an empty one. Later all three disks were rolled back to before that loss, and one of two gateways restarted. The old disks rallied, though the other gateway knew better.
- **Found by** the simulator: one seed of 25,000, in the mix `old-disks`.
- **Cause.** A group that is founded on an empty copy makes a new [secret](bug-false-witness.md). To the old disks, the gateway's record then looks forged, and counts as silence. That gateway itself lets nothing of theirs out.
- **Open.** `understudy recover` offers no empty copy, so this takes a call to the node's API. `scripts::disks_from_before_a_recovery_*` is expected to fail.
- **Why it stays.** The old disks can't tell that record from a forged one, and to believe it would let any gateway's key hold any service again.
