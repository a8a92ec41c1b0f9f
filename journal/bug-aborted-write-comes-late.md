# A write that the program had aborted was delivered later

- **Showed.** Beside Linux, with a peer whose packets were dropped, and a close with a linger of zero.
  1. The bytes came once the path was back. An aborted request to a database would be carried out over a newer one.
  2. The connection's port could not be bound again.
  3. A peer that had taken its window back, as Linux does when it runs out of buffer, was never reset. Nor was it after an orderly close, when it sent more.
- **Found by** a tester of [the fix](bug-answer-before-a-reset.md) that caused it.
- **Cause.** That fix kept such a connection as an ordinary orphan, which sends again until it has an ACK.
- **Fix.** After an abrupt close, each primary sends the bytes once, as far as the windows allowed at the close (`tcp/src/connection/last_words.rs`). No timer, SACK or wider window brings out more.
  If the peer has already let a timeout pass, or its window is zero, nothing is kept, and the reset goes at once, inside that window.
  A connection that the program opened is kept only until its bytes are released. It holds no port, and gives way to a `connect` between the same ports.
  The primary also forgets the repeats that it was about to try through other gateways (`replica/src/output/search.rs`).
- **Test.** Six more in `last_words::*`, in `tcp`; `what_was_aborted_is_not_tried_through_another_gateway`, in `replica`. One of the former replaces a test that expected two minutes of repeats.
  On a local cluster, 40 clients had 97,729 answers before abrupt closes, through eight kills of the primary, four of a gateway, and four cuts between the two. None got a bare reset.
- **Cost.** Such an answer that is lost beyond its gateway is not sent again, as on Linux.
- **Why no rule is exact.** A new primary can't tell bytes that never left from bytes that left and were dropped. So it sends them again, if the close came before their first timeout, and the failover within an epoch
  of their release, or a second for a client's. The peer then sees what it would if its network had delayed them for that long.
