# One transport between replicas: QUIC
Area: Failover

- **Problem.** Links were TCP, steered by switching its congestion control, with a home-made transport of datagrams beside it for when that failed.
- **Choice.** `quinn-proto`, with our own congestion window and timers. TLS over TCP is left to introduce two processes, and to carry whole copies.
- **Result.** An epoch costs the same within the noise, and the fault tests for far, scrambled and cut links pass with none of the special cases.

## Options

| | CPU of the primary, and of both backups, for a service at 2,000 requests/s | |
|---|---|---|
| TCP and the shortcut (41f82d4) | 0.398 and 0.087 cores; again 0.424 and 0.098 | A jailed process may not set `bbr`, nor large TCP buffers, so its tricks stop working. |
| **QUIC** | 0.396 and 0.098; again 0.406 and 0.100 | |
| TCP alone | not built | [It carries 0.2-0.75 MB/s](reordering.md) where packets overtake each other. |
| Resending on top of our tunnel | not built | It would be a third home-made transport. |

Those are alternating runs of 6 s on four cores of a machine that was busy with other work, with logs in memory. A third of the backups' time is applying epochs.

## What is ours

- **The window** starts at 1 MiB, doubles in each round trip, and never falls below 128 KiB. The link that a failover needs has been idle, and a path
  that reorders looks like one that loses. Keeping queues short is the work of [the budget](budget.md).
- **Probes** go every 100 ms while an acknowledgement is owed, even through a full window. QUIC alone backs off, and would find the end of an outage of 8 s after as long again.
- **Acknowledgements** wait up to 20 ms for a frame to ride on. Otherwise each epoch would wake the primary twice, and a backup twice.
- **A silent link is not dropped,** since its peer may only be slow. After 500 ms a dial starts beside it, and whichever gets through first is kept.
- **A spare port.** A network may lose one flow and carry the rest, and a jailed process can't bind again. So a new link goes out from the other of two ports.

## Limits

- quinn drops a packet that more than 128 others have overtaken. So a link [puts them in order first](../bugs/reordered-packets-are-dropped.md).
- A replica's port changes with each start, so a link takes two handshakes: one over TLS at the node's port, and QUIC's.
- Each packet is sealed by itself, so bulk costs more than TCP's large segments did, unless the network has a large MTU.

## A test that was replaced

`a_connection_between_the_backups_that_carries_nothing_delays_no_failover` dropped the backups' TCP connections, of which there are now none. It now drops, for good,
the UDP flow that their link has, and checks that it dropped something. That is stricter: the shortcut used to carry the votes.
