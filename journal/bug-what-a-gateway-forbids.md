# A gateway enforces `--connect-to` by what it knows, which may be too little

- **Showed.** With `--connect-to`, a service sent a datagram every 50 ms to a client that had subscribed with one. Each gateway was restarted in turn, and the client got none in 15 s.
  And while the gateways had no etcd, `update --connect-to none` said that it was done, and the program still connected.
- **Found by** a tester of clients, and the check of the promises.
- **Cause.** Who has written to a service is only in the memory of the gateway that heard it (`gateway/src/clients.rs`). Where a service may connect to comes only from etcd.
- **Open.** Both. The datagrams flow again as soon as the client writes, and the new rule holds as soon as the gateway has etcd.
- **Test.** `outbound::datagrams_reach_a_subscriber_*` and `outbound::a_narrower_connect_to_*`, which are expected to fail.
- **Weighed, and not built.** A gateway could save its list, but that would not help one that takes another's place. The primary could vouch for those it has heard, but a new primary has heard nobody,
  and the program's own kernel is not to be believed in this. A list that the replica keeps in the log would do. For the second, a control daemon would have to sign `--connect-to`, so that nodes can show it as they do a placement.
