# With `--connect-to`, a new gateway forbids datagrams to a client that has subscribed
Area: TCP and gateways

- **Showed.** A client subscribed with one datagram, and was sent one every 50 ms. Each gateway was restarted in turn. Then none came in 15 s, twice in two tries, while the service was `protected`.
  Without `--connect-to`, 297 came.
- **Found by** an independent check of clients and real servers.
- **Cause.** A datagram may leave for an address outside `--connect-to` only if that address has written to the service. Only the gateway that heard it knows, and only in memory (`gateway/src/clients.rs`).
- **Open.** The datagrams flow again when the client writes. They never stop if `--connect-to` names the client's network.
- **Test.** `subscribers::a_subscriber_goes_on_hearing_*`, which is expected to fail. It also checks both ways round.
- **Weighed, and not built.**
  - A gateway could save its list. But output moves to another gateway while it is down, and stays there. And one that has died tells nobody.
  - The replica could say whom it has heard, or a new gateway could let everything out for a while. Either lets a program that has broken out send to any of the gateways' networks, which `--connect-to` is there to prevent.
    A replica that is taken over already reaches the nodes' own, so the first would cost less than it seems. But the list would have to be in the image, to outlast a restart of every machine in turn.
  - Gateways could share their lists through etcd. Then anyone who can send a datagram can write to etcd, and it fails while etcd is away.
  - A gateway could sign a receipt for each writer, which the replicas keep in the log and show to any other gateway. That is sound. It needs a new message, a new kind of item in the log, and a bound on forged writers.
- **Also.** The documents said that a service may always answer its clients. A UDP client whose own port is 7400, 7401, 7410 or 7411 is answered only if `--connect-to` names its very address.
  That is meant: one forged datagram would else open a daemon's port to the service. They now say so.
- **Since then,** [declared realms and the primary's own check](../decisions/realms.md) have mended what was open.
