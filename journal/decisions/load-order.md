# Which replicas load first
Area: Sharing machines

- **Problem.** A machine that has rebooted loads up to 26 GB from one disk, evenly. A service that has lost another machine too then waits for nearly all of that, though it needs only its own part.
- **Choice.** A replica that clients may be waiting for books the disk with each read, on the machine's shared times. The others pause while it is booked (`replica-process/src/load_turns.rs`).
- **Result.** A node with five replicas of 250 MB restarted on one core, beside a dead machine. The two that were needed loaded in 1.3 and 1.4 s, and the others in 2.9 to 3.3.
  That is one run with disks in memory. Shared evenly, all would have ended with the last.

A replica may pause only if heartbeats showed, in its first second, a live majority without it, and still do, and no gateway is asking for a primary.
[The earlier objection](saving-copies.md#loading) was that after a site's power cut a service needs all three. Peers that came alive later therefore don't count, and the gateways' questions cover machines that boot one after another.

**Not taken: an order of starting, in the daemon.** It would leave the disk idle behind a replica that is slow for other reasons, and could not answer a crash that comes during the loading.

**The cost** is that the other services stay at two copies for as long as they pause. None pauses after 15 s, since any replica can forge the booking.
