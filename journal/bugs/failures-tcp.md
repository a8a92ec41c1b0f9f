# Failures found in TCP
Area: TCP and gateways

- **Problem.** Our TCP sent a second FIN, resent too early, and reset a connection that had closed in order.
- **Choice.** Find such bugs with scripts of segments, and with two stacks under loss.
- **Result.** All three are mended, each with a test, and 60,000 seeds pass.

**A second FIN.** After a takeover in `CLOSING` or `LAST-ACK`, and without one too, the stack's last ACK
had a sequence number one too high. Once our FIN was acknowledged the state still said "finishing", so
the final flush took the FIN for unsent and sent another. The connection now leaves that state first.
The lossy two-stack runs had passed with this bug, since a peer ignores such a FIN; the scripts found it.
Test: `an_active_connection_survives_a_takeover_in_each_state`.

**Fast retransmit one ACK early,** for peers without SACK: the ACK that ends the handshake was counted
as a duplicate. Duplicates now count only while something is in flight.
Test: `three_duplicate_acks_and_then_a_partial_one_resend_for_a_peer_without_sack`.

**A reset after an orderly close** (two stacks under loss, seed 11674; the usual 400 seeds missed it). The
peer's FIN came early and was SACKed, so when our last ACK was lost the peer resent only *data*. TIME-WAIT
answered only a repeated FIN, stayed silent until it expired, and then reset. It now acknowledges any repeated
data too, and 60,000 seeds pass.
Test: `time_wait_acknowledges_repeated_data_from_a_peer_whose_fin_was_sacked`.
