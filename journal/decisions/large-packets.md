# QUIC packets of 16 kB
Area: Failover

- **Problem.** Links took a third of the CPU of a service that ships whole pages, and quinn's work for each packet of 1,452 bytes was their largest part. An ordinary epoch was 20 to 30 packets.
- **Choice.** Show QUIC a path that takes 16 kB, and cut each packet into datagrams beneath it (`wire/src/quic/fragments.rs`). Go back to packets of 1,200 bytes while the path loses them.
- **Result.** The links' threads take 21 µs for a page, against 37. quinn's own part fell from 9.1 µs to 1.9.

That is one run of each, of a program that rewrites 256 MB with noise, on eight cores of a Zen 5 guest whose other cores were full of compilers. The rate rose only from 206 to 221 MB/s, since the links were not its limit.

| Option | |
|---|---|
| **Large packets in fragments** | Loss, order, keys and flow control stay quinn's. Ours is a header of eight bytes. |
| Small epochs as sealed datagrams, with QUIC for loss and bulk | Not built. It needs its own acknowledgements and timers, and frames could overtake each other. It would save only quinn's fixed part, about 0.1 ms of an epoch's 3 here. |
| Leave the fragments to IP | Not built. They get no segmentation offload, and all but the first lack the ports by which networks filter and balance. |
| Packets of 64 kB | Not built. They would save about 1 µs more, and each link's probe would take 0.5 s at 1 Mb/s. |

**quinn has no call that sets the MTU.** Going up is its own discovery, told to try a single size. Going down is `path_changed`, which also forgets the round trip, so the link keeps the last one for its readers.
While the path is lossy the link drops the probe itself, since one that got through by luck would start the losses again.

**A lost packet counts as one lost datagram.** Otherwise a path that loses 1% would seem to lose 11%, which the window takes for congestion.

**The cost:** a path that is lossy, or whose MTU is below its route's, gets 1,200 bytes where it had up to 1,452.
