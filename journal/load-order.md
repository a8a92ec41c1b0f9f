# Which replicas load first

- **Problem.** A machine that has rebooted loads up to 26 GB from one disk, evenly. A service that has lost another machine too then waits for nearly all of that, though it needs only its own part.
- **Choice.** A replica that clients may be waiting for books the disk with each read, on the machine's shared times. The others pause while it is booked (`replica-process/src/load_turns.rs`).
- **Result.** By the arithmetic, 2 GB among eleven as large take about 2.4 s from a disk of 1.4 GB/s, and not 17. The rule is tested in simulated time, and the gain was not measured.

A replica may pause only if heartbeats showed, in its first second, a live majority without it, and still do, and no gateway is asking for a primary.
[The earlier objection](saving-copies.md#loading) was that after a site's power cut a service needs all three. Peers that came alive later therefore don't count, and the gateways' questions cover machines that boot one after another.

**Not taken: an order of starting, in the daemon.** It would leave the disk idle behind a replica that is slow for other reasons, and could not answer a crash that comes during the loading.

**The cost** is that the other services stay at two copies for as long as they pause. None pauses after 15 s, since any replica can forge the booking.
