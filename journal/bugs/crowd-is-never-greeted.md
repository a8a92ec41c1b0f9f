# After a drain in a crowd, clients that waited to be greeted hung for good
Area: TCP and gateways

- **Showed.** 18,000 clients connected in a second to a server that speaks first, and its primary was drained or killed. Up to 2,754 stayed established, and the program never knew of them.
- **Found by** an independent check of clients.
- **Cause.** Under [SYN cookies](../decisions/floods.md) a handshake's last ACK is all there is of a connection. A gateway kept only 4,096 bare ACKs, and replayed each once. A crowd's could also overrun the listener's backlog.
- **Fix.** A gateway keeps those ACKs apart, 65,536 for a service, until either side says more or the primary has had something 5 s younger. After a replay it sends them in twelve rounds over 16 s, 1,000 at a time (`gateway/src/unanswered.rs`).
  Handshakes that end in that time are included: the SYNs that gather in an outage all get cookies at once, which left 3,676 of 12,000 beyond a backlog of 128.
- **Test.** `a_new_primary_gets_a_crowds_handshakes_*`, `a_handshake_that_ends_soon_*` and `a_handshake_outlasts_a_long_outage`, in `gateway`.
- **Cost.** Up to 16 MiB more for a service in a gateway, and one more look-up for each packet; not measured. A gateway can't tell a cookie, so after a replay any new connection that stays silent gets those copies. They put off its keepalive or deferred `accept` by 16 s.
- **Later.** A client whose ACK died with its gateway still waited for good. TCP now remembers its last 16,384 cookies, unsaved, and sends the unspent ones again after 1 and 2 s (`tcp/src/cookies.rs`). The client's answer completes the handshake.
  The test is `a_cookies_client_is_greeted_though_its_last_ack_is_lost`. It costs 2 MB during a flood, and up to two more SYN-ACKs for a forged SYN.
- **Later again.** It still waited if the primary died too, or if over 16,384 cookies were given in a second. The list is now saved state, and holds 65,536. A new primary sends them again from 0.5 s on, 100 in a millisecond.
  The tests are `a_cookies_client_is_greeted_though_*_with_the_primary` and `each_of_a_crowd_is_asked_again_*`. In a flood, each SYN costs a record of about 35 bytes for 2 s. Calm times cost nothing.
- **Open.** Beyond 65,536 cookies in a second, a client whose last ACK is lost waits, as it does on Linux. Cookies are for when there is no room for state, so some such bound must stay.
  `a_cookies_client_is_greeted_though_*_in_a_far_larger_flood` is expected to fail. Nor is the list loaded before the image is upgraded to state version 3.
