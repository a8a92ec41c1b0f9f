# After a drain in a crowd, clients that waited to be greeted hung for good

- **Showed.** 18,000 clients connected in a second to a server that speaks first, and its primary was drained or killed. Up to 2,754 stayed established, and the program never knew of them.
- **Found by** an independent check of clients.
- **Cause.** Under [SYN cookies](floods.md) a handshake's last ACK is all there is of a connection. A gateway kept only 4,096 bare ACKs, and replayed each once. A crowd's could also overrun the listener's backlog.
- **Fix.** A gateway keeps those ACKs apart, 65,536 for a service, until either side says more or the primary has had something 5 s younger. After a replay it sends them in twelve rounds over 16 s, 1,000 at a time (`gateway/src/unanswered.rs`).
  Handshakes that end in that time are included: the SYNs that gather in an outage all get cookies at once, which left 3,676 of 12,000 beyond a backlog of 128.
- **Test.** `a_new_primary_gets_a_crowds_handshakes_*`, `a_handshake_that_ends_soon_*` and `a_handshake_outlasts_a_long_outage`, in `gateway`.
- **Cost.** Up to 16 MiB more for a service in a gateway, and one more look-up for each packet; not measured. A gateway can't tell a cookie, so after a replay any new connection that stays silent gets those copies. They put off its keepalive or deferred `accept` by 16 s.
- **Open.** If the gateway dies with that ACK, such a client still waits for good, as it does on Linux when the network loses it. `a_cookies_client_is_greeted_though_*`, in `tcp`, is expected to fail.
  So does one whose ACK finds 8,192 connections beyond the backlog, with no fault or in the last round.
  Only state for each SYN would let the service ask again, and cookies are for when there is no room for that.
