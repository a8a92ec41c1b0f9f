# Two old disks passed for sound once they had been fed
Area: Replication

- **Showed.** Answers were forgotten in seed 830037767 of the simulator's `old-disks`, one of 65,000.
- **Cause.** A primary was cut off, and the other two went on. Both of their disks were rolled back, and the gateways restarted. The old primary knew that those disks had once had more, and held. But it also fed them, and a disk counted again as soon as it had as much as was known. All three then rallied on the old log.
- **Fix.** A replica that learns that its own disk has gone back writes that beside its term and vote, before anything that it is fed. Such a disk is no proof that all are there, until a quorum has seated it. Every append to a replica without a seat carries the evidence, so it can't be fed without it.
- **Options.** The others could remember it, but a late hello would then brand a sound disk for good. A new name for the store would keep it from any majority, also one that the gateways vouch for, which is safe.
- **Cost.** If one disk is old, another machine has rebooted and the gateways have restarted too, the service now holds beside a living primary, as it did without one.
- **Test.** `two_old_disks_do_not_pass_for_sound_*`, in `simulator`.
- **That run** had 65,000 to 70,000 fresh seeds of each of the seven mixes, from 830000000, at 784eac8. Ten of `slow-syncs` [waited over 3 s](rare-holds.md), and one was [the oracle's error](../runs/changed-tests.md#a-successor-that-starts-late).
