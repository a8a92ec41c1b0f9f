# A path that reorders and also loses, or delays a few packets by far, stalls a busy service
Area: TCP and gateways

- **Showed.** Redis got 1,000 writes of 2 kB a second for 20 s. With a tenth of the packets between nodes up to 300 ms late, it fell 15 s behind, on idle cores.
  With 0 to 100 ms for each packet and 1% loss it fell 17 s behind, on full cores.
- **Found by** a model, in trying to break [the fix for reordering](reordered-packets-are-dropped.md). The first case is older than that: it fell 10 s behind in 12 s before, on full cores.
- **Cause.** Not traced. From reading: a round trip that varies passes for a queue (`wire/src/quic/congestion.rs`), so each loss shrinks the window. A packet that is not waited for is such a loss.
  So is one that is held for over two of the round trips that its sender knows.
- **Tried.** Putting packets in order, which is not enough here.
- **To try.** Take only a round trip that stays long for a queue, as `doubling.rs` does. Tell the sender how long the receiver waits.
- **Test.** None yet. A link alone, in `wire`'s tests, carries 5 MB/s over both paths and falls at most 1.4 s behind. So the primary's budget or its repeats may have a part.
  A cluster with `dispatch` at 1,000 requests a second, under 0 to 100 ms and 1% loss for 8 s, waited only 0.9 to 1.3 s in 20 runs. So a test may need the larger writes of the first report.
