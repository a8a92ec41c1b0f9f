# A call to a server with SYN cookies was reset, or lost its first byte
Area: TCP and gateways

Found by an independent check of the clients of 0.4, by a model.

- **Showed.** One of two gateways died or lost its link, with the last ACK of a call's handshake. Five faults reset 62 to 109 calls. With a first write of one byte, a server on Linux 6.12 got `100` for `-100`, and nobody saw an error.
- **Cause.** Such a server takes the first segment that it gets for the start of the stream. Through the other gateway that was a tail probe, which repeats the last segment.
- **Fix.** Until the server has acknowledged a byte or sent one, a call has only its first segment on the way, and its bare ACKs have that segment's number (`tcp/src/connection/calling.rs`).
- **A fault of the first fix.** An independent check, by a model, slowed commits to 150 ms. A request of 4 kB that was aborted after 0.12 s then arrived without all but its first segment. The rest of an aborted call now goes at once, together with a first segment that is short enough to be skipped.
- **Open.** A second check still saw 8 of 238 cut, one for each caller, probably as the commits first slowed. The cause is not known. An overdue first segment was a wrong guess: `the_rest_of_an_aborted_call_goes_though_*` passes.
- **Not chosen.** To send the first flight whole, as Linux does, and repeat only its first segment. That costs no round trip. But a gateway that has stood still drops the start of a call and lets out the rest, a full gateway drops its oldest packets first, and the primary's copies change their order. Each would have needed a rule of its own.
- **Test.** In `tcp`, `last_words::nothing_goes_ahead_of_a_calls_first_byte_*` and `the_rest_of_an_aborted_call_waits_for_no_ack_*`. `neither_a_gap_nor_a_timer_*` now has its first segment acknowledged, and then makes the same demands of the next five.
- **Cost.** A call whose first request has several segments or writes waits for one more round trip and commit. Not measured.
