# After an outage, the service took a round trip to last as long
Area: TCP and gateways

- **Showed.** By reading, and then in the test. After 40 s without a gateway, the next segment that a busy connection lost waited 10 s for its first retry, and 30 s for the third.
- **Cause.** A timeout sends only the first segments again. If the one that was being timed lay behind them, it had been sent once, and its acknowledgement counted as a round trip of 40 s.
- **Fix.** A measurement counts as no more than twice the timeout (`tcp/src/connection/congestion.rs`). Discarding it instead would leave a path that really is slow with no measurements.
- **Test.** `an_outage_is_not_taken_for_the_length_of_a_round_trip`, in `tcp`.
- **Cost.** A path that becomes many times slower is learned in a few round trips, and not in one.
