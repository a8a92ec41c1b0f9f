# An aborted request undid a write after two handovers in a row
Area: TCP and gateways

- **Showed.** One gateway got a queue of 0.9 s while Redis was busy through both. 260 clients wrote `old` through it, aborted after 0.2 s, and had `new` confirmed through the other.
  With two `maintain`s in a row, twice, 2 or 3 keys ended as `old` in each of three runs, and 110 in one on full cores. Single handovers and crashes undid none.
- **Found by** an independent check of the gateways, by a model.
- **Cause of the single keys.** A new primary put its replay in order by the packets' journeys, which take a queue that is there already for a path. And nothing counts as overtaken within a replay.
  In two traced runs, the undone key's `old` came out of the queue during the wait for the replay. It had the right date, and went in just behind `new`. One change of primary is enough for that.
- **Likely cause of the 110.** A primary saved the ties of only those gateways that it had heard. A term of about a second can end before anything comes through the queue, and the next primary then took that for a path. A test shows this, but that run was not traced.
- **Fix.** The replay is put in order by the ties of the gateways' clocks (`Overtaking::elapsed`). And a primary passes on the old ties of gateways that it has not heard, each with its age (`overtaking/old_ties.rs`).
- **Test.** `a_replay_is_put_in_order_across_*` and `a_queue_is_still_noticed_after_terms_*`, in `replica-process`. The check's script then undid none of 1,560 keys in six runs on full cores.
- **Cost.** One more record whenever the ties are saved: a byte, and about 25 for each unheard run of a gateway, of which 256 are kept at most.
- **Left as it is.** A primary that hears none of the last one's gateways can't read those ties, and passes none on. [Later](queue-outlives-prompt-gateway.md) it could.
