# A drain or a crash had a service's call served twice
Area: TCP and gateways

Found by an independent check of real programs, by a model.

- **Showed.** A service sent each order on a new connection, to a server that gave SYN cookies and closed with a reset. Ten drains had 12 to 14 orders carried out twice, and ten crashes 3 to 8.
- **Cause.** The server's answer and reset had reached a gateway, and no epoch. A new primary sends all unacknowledged bytes at once, before the replay is in, and the cookie was still good. [The earlier fix](call-served-twice.md) knew only what this primary had heard.
- **Fix.** A gateway that has seen the server take a call's first byte and reset the call drops copies of that segment (`gateway/src/clients.rs`). It drops eight, about 2.5 s of tries: if the answer was lost for good, only a copy can draw another reset.
- **Not chosen.** To have the gateway answer with a reset of its own, which could overtake the replay of the answer.
- **Test.** `the_start_of_a_call_that_its_server_has_served_and_reset_*`, in `gateway`.
- **Cost.** One more lookup for each packet that leaves. A reset that is lost on its way to the primary is learned 2.5 s late.
- **Left.** A copy that leaves while the server's reset is on its way to the gateway, as a repeat can on any network.
- **Open.** A second check, by a model, had 2 to 5 of 8,000 to 26,000 calls served twice just as a gateway returned, with `blocks = false`. Release 0.4 does the same. Probably the answer and the reset lie in the gateway that has returned, while the primary's repeat takes the other. That was not traced. To try: repeat a call's first segment only after every gateway of its realm has been heard since it left.
