# After a long outage, one lost datagram cost 18 s
Area: TCP and gateways

- **Showed.** A request waited in a gateway for 35 s. Its replay was lost, and only the client's own timer brought it again.
- **Cause.** What was older than 6 s was replayed once, and never tried again.
- **Fix.** A replay starts the overdue clock afresh for all that is kept, until the service has taken none of it for 2 s.
- **Test.** `a_replay_that_is_lost_after_a_long_outage_is_sent_again`, in `gateway`.
- **Cost.** For 2 s after a replay, up to 256 packets that nothing answers go again every 300 ms.
