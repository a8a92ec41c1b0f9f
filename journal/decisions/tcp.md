# A TCP for held output
Area: Running a program

- **Problem.** A connection must go on from any committed epoch, and its packets may be held for minutes.
- **Choice.** Write our own TCP, which makes segments only at the cut, saves only what it has promised, and starts timers at release.
- **Result.** A request costs 1.4 µs and 363 bytes of records, and about the same beside 10,000 idle connections.

A connection must go on from any committed epoch on another machine, and its packets wait
for a commit that takes from a millisecond to minutes. The choices below were reasoned from that, and
then measured as a whole; the alternatives were not built.

**Segments are made only at the cut.** Making them at `write` would send an ACK and an answer
separately, and a saved state could trail what was sent. Made just before saving, every packet that a
peer can see is accounted for in its own epoch. The price: a retransmission costs an epoch too.

**Only promises are saved.** A connection's record has its sequence numbers and windows, and its
buffers have the bytes, those reported by SACK included. The congestion window, round trip, scoreboard
and timers are not saved. A loaded stack presumes that everything unacknowledged was lost and resends it
under the initial window, which is what a takeover needs anyway. So a release changes no record, and
the count towards giving up starts again after a takeover.

**Timers start at release,** and stop when they fire until the next attempt is released. The first
eight timeouts wait about 400 ms each, without doubling: a stall after a gateway's failure should be
little longer than the failure. Later ones stay within 2 s for the first two minutes, for the same reason.

**No timestamps.** They would give better round-trip samples, and a way to make a client drop data
silently if ours ever went back. Loss is found by order of transmission instead (RACK's idea), with tail probes. They were [added later](../bugs/no-timestamps.md), for clients' sake.

**One ACK an epoch is too few.** It has room for three SACK blocks, and if it is lost the peer waits
for a timer. A cut sends as many ACKs as the changed blocks need, and two after several segments.
A bare ACK of a small request waits for an answer to ride on: 5 ms from when the program reads the request, and 20 ms at most.

**Replay shaped the handshake.** Gateways replay whole finished connections. So there are no SYN
cookies (a replayed ACK would open the connection again), a second SYN never replaces a half-open
connection, *both* ends of a close are remembered for 60 s (renewed at takeover), and a new connection
on the same ports starts ahead of the old one's numbers. The price: 8,192 half-open connections on a
listener kept new clients out until they expired, which [single-use cookies](floods.md) have since mended.

**Measured** on a busy 32-core machine, one run each:

| | |
|---|---|
| A 300-byte request and its answer: packet in, read, write, packet out, save, release (`cargo bench -p tcp`) | 1.4 µs, 363 bytes of records |
| The same beside 10,000 idle connections | 1.6 µs, 363 bytes |
| 100 MB each way with Linux, 25 ms epochs, a takeover every 300 ms | 3.3 s |
| The same with 5% loss, reordering and duplication, epochs on demand, a takeover every 20 ms (9,000-byte packets; Linux's least timeout lowered to 5 ms) | 0.56 s |
