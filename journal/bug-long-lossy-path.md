# A little loss on a long path stalls a busy service

- **Showed.** With 100 ms between nodes and 2% loss, the reference load got a sixth of its answers, and waited 15 s.
- **Cause.** Every loss shrank a link's window, which grows only after four round trips with none. So it stayed at 128 KiB for each round trip.
- **Open.** A loss now shrinks the window only if a queue shows in the round trip, or if a tenth of the last 1 to 2 MB was lost (`wire/src/quic/congestion.rs`). That case now waits 1.7 s at most, and 40 ms with 1% loss 0.7 s.
  At the edge of the promise, 200 ms and 5%, the reference load still gets a sixth of its answers, and waits 25 s. The cause is not proven. Nearly every epoch then
  waits for a packet that was lost once or twice, a few round trips each time, and the [budget](budget.md) may take such commits for overload. Sending each packet twice on such a path was not tried.
- **Test.** `shortages::a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost`, which may fail. The mended part: `a_long_path_that_loses_a_little_still_carries_much`, in `wire`.
- **Cost.** On a full link with a short queue, a replica now backs off only at 10% loss. That was not measured.
- **Tried in vain.** Judging a queue by QUIC's shortest round trip. That is never forgotten, so a path that had become longer looked queued for good.
