# A write that the program had aborted was delivered later
Area: TCP and gateways

- **Showed.** Beside Linux, with a peer whose packets were dropped, and a close with a linger of zero.
  1. The bytes came once the path was back. An aborted request to a database would be carried out over a newer one.
  2. The connection's port could not be bound again.
  3. A peer that had taken its window back, as Linux does when it runs out of buffer, was never reset. Nor was it after an orderly close, when it sent more.
- **Found by** an independent check of [the fix](answer-before-a-reset.md) that caused it.
- **Cause.** That fix kept such a connection as an ordinary orphan, which sends again until it has an ACK.
- **Fix.** After an abrupt close, nothing goes beyond what the windows allowed at the close (`tcp/src/connection/last_words.rs`). The connection holds no port, and gives way to a `connect` between the same ports.
  - If the peer's window is zero, or the linger is and the peer has already let a timeout pass, nothing is kept. The reset goes at once, inside that window.
  - With a linger of zero on a connection that the program opened, each primary sends the bytes once, and the reset waits a second for their ACK.
  - Otherwise they are sent again for 3 s. That is an answer to a client, or an ordinary close with data unread, which Linux too would repeat if that data had been late.

  The primary also forgets the repeats that it was about to try through other gateways, and lets no reset overtake what a gateway has yet to confirm (`replica/src/output`).
- **Test.** Eight more in `last_words::*`, in `tcp`, one of which replaces a test that expected two minutes of repeats. In `replica`, `what_was_aborted_is_not_tried_*` and `a_reset_does_not_overtake_*`.
- **Tried in vain.** To send nothing again, on any connection. That passed failovers, but a second check lost a gateway, or its link: 45 of 400 and 14 of 20 clients got a bare reset.
  And to reset a request as soon as it was committed: a drain drops what still waits for a gateway, and up to 59 peers got none of their bytes.
  And to take any abrupt close after a timeout for giving up. A third check cut a gateway from its clients, and 9 of 20 got a bare reset from a program that had only left a byte unread.
  And to keep every aborted request for a second. A fourth check saw its probe, which was waiting to be tried through another gateway, arrive after a newer request. One that has been repeated is now reset at once.
- **Cost.** An aborted request that is lost on its way is not sent again, as on Linux. A client that doesn't answer is reset 3 s late.
- **Open, since no rule is exact.** Bytes that a gateway or an old primary has lost can't be told from bytes that the peer has dropped. So if the close came before their first timeout, a client may get them up to 3 s after it.
  So may a server, after an ordinary close with data unread; after a linger of zero, only if a failover follows within a second. Either sees what it would if its network had delayed them for that long.
  `an_answer_that_the_client_has_dropped_*` is expected to fail.
- **Later, with longer timeouts.** An independent check of clients had 40 threads abort their requests after 1 s, while the backups stood still and a gateway died. 7 to 20 keys went back. With 0.3 s, and the primary's death right after a gateway's, 3 to 8 did.
  By the code, only a repeat shows that the program has waited. None happens while output is held, and a new primary forgets them. With `TCP_USER_TIMEOUT` no key went back.
  A request now also counts as given up 0.1 s after it was sent, held or not: `a_request_that_is_aborted_after_a_long_hold_*`. No key went back in 6 rounds of the first case.
  It is then lost if the primary dies before releasing it, or its gateway does. A stall counts as waiting: with one of 0.1 s and a gateway's death in it, requests that were aborted 5 or 40 ms after their write were lost in 28 rounds of 52, and in 1 before.
  The fix stays, since Linux too may drop what is aborted, and the bug undid newer writes.
- **Open, after a failover.** The second case is unchanged. A new primary sends it again, and the 0.1 s begin anew. It can't tell a timeout from a close that the failover itself has parted from its write, and to reset both would lose that write.
  `a_request_that_is_aborted_just_after_a_failover_*` is expected to fail.
- **Since then,** [the successor's SYN waits](../decisions/old-bytes.md#the-other-direction) for the aborted request, which mends that case. The rest is what a network could do, and is a [limit](../../docs/internals/delivery.md#limits).
