# A link's bounce took routes away for good
Area: TCP and gateways

- **Showed.** After `ip link set eth0 down` and `up`, the machine of `route` reached no service. A gateway whose TUN device had bounced forwarded nothing, and stayed `fit`.
- **Found by** an independent check of clients, by a model.
- **Cause.** Linux drops a link's routes. A gateway set its own once, and `route` set them again only after a gateway's silence.
- **Fix.** Both follow Linux's news of links, addresses and routes, and put back what is missing (`routing/src/news.rs`). A gateway also brings its device up, with its MTU. While that fails, or forwarding is off, it ranks as out of touch.
- **Test.** `routing::routes_that_linux_drops_*`.
- **Cost.** Up to three runs of `ip` after a change in the machine's network, five times a second at most.
- **Left as it is.** `route` leaves a route alone that an operator has replaced. A gateway doesn't turn forwarding on, since that setting is the operator's.
