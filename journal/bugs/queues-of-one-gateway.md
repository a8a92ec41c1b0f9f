# A frozen gateway read a newer write before an aborted one that lay in another of its queues
Area: TCP and gateways

- **Found by** an independent check of [the dating of input](lost-last-requests.md), by a model. Release 0.3 reads its queues in the same way.
- **Showed.** One gateway was frozen for 0.4 s. Twenty clients gave a write up, which lay in its AF_XDP ring. Newer writes came 0.3 s later from the gateway's own machine, and so lay in the TUN device. All 20 were confirmed, and then undone.
- **Cause.** The primary took the order in which a gateway reads for the order in which packets came. That holds only within one queue. A thread reads its mail, the device, each ring and the datagrams one after another.
  A real card has a ring for each of its queues, and spreads one client's connections over them. No test could see that: a virtual cable brought all to its first queue, and the simulator's gateway has one.

## The fix

| Queues | Not chosen | Chosen |
|---|---|---|
| The rings | To treat them as the others, which would lose last requests at each standstill of a real gateway | The XDP program writes the time into each frame, and the rings are merged to within 1 ms. Only stamps are compared, so the gateway's own clock plays no part. |
| The device, the rings and the mail | A fixed order of reading, which is wrong one way round | A request tells no place, and counts as a repeat, if one that may be 0.1 s newer has been read from another queue. Its client is then asked, as behind a second gateway. No format changes. |

The same script then undid none of 20, and dropped the aborted ones. With all writes in one ring, all 40 aborted ones still went in first.
Tests: `a_backlog_comes_out_of_the_rings_*`, in `xdp`, with two cards, and `no_copy_of_a_request_tells_its_place_*`, in `gateway`. No card with several queues was at hand, and the cost in CPU was not measured.

To try: the stamps could date a ring's packets exactly, and so save the last requests of a frozen gateway. That needs the gateway's clock to be the host's.

## Found by reading

These were [taken up later](last-open-losses.md).

- A gateway of 0.3 dates an aborted request's repeats up to 50 ms later than it came, if it stood still, and may not say that it did. The margin was 50 ms and is now 97, so the 0.1 s can be 0.15 s if the first copy is lost.
  To take 50 ms off all of its repeats would make two such gateways' simultaneous requests stale at every failover of an upgrade.
- While a gateway defers its known connections' segments, for up to 0.2 s, bytes of a connection that it has never answered pass them in the same queue.

## The changed tests

| Test | Verdict |
|---|---|
| `lives`' time limit | Looser: a change had up to 8 s even if no successor came. That time now counts only for a promotion. |
| Excuses for last requests | One far gateway excused every loss, also at the promised 80 ms. That excuse has gone. A paused relay now excuses one only if another gateway's much newer request went in. |
| Protocol 6's doubts | Right, and the case of no doubt is back. |
| A starved primary, a brief hold, steps that breed steps, keep-alives | As strict, or stricter. |
| The pinned seeds | All 28 pass, so their removal hid nothing. They play other runs, and stay out. |
| A command that attends to a false start | As strict. It does what a real command does, and ends before the first assertion. |

## Fresh seeds

About 7,000 runs of all mixes, many with slow machines and loads, put one request out of order and lost nothing that was acknowledged. These failed, each also before this fix:

| Seeds | Cause |
|---|---|
| 73000136, `old-bytes` | An aborted request went in behind one that was 158 ms newer. A new primary's first message from a frozen gateway was 550 ms old, and there was no round trip to show that. So a copy that the woken old primary passed on 70 ms later seemed prompt. A gateway now counts as new until its first round trip, for 1 s at most. By an independent reading, by a model, the misorder stays possible after that second, and a prompt last request can be taken for stale during it. |
| 72000146, `old-bytes` | A last request was lost in a drain. A gateway 60 ms away had asked all nodes, and the successor's first answer came through the drained one. The gateway took that for its way, and that replica was deleted 9 ms later. To try: a new term's direct way counts as proven for a round trip. |
| 11 of 300 of `slow-syncs`, with `--loads`, such as 71080019 | A wait of just over 3 s after all replicas were killed. In the two that were traced, a load and a split vote added up, with syncs of 350 ms. |
| 71330010, `recoveries`, with `--loads --slow-cores` | A disk was rolled back as a handover began. The vote split, and the voter that had chosen the newcomer then answered no other candidate for over 3 s. It resembles [an open wait](rare-holds.md). |
| 72000900, `lives` | A node that had been cut off was still suspected just after its promotion. That needless failover fell on the start of the next change, which the check takes for an error. |
