# One gateway's queue reset the other gateway's clients
Area: TCP and gateways

- **Showed.** A server had a `TCP_USER_TIMEOUT` of 1 s, and one gateway a queue of 1.05 s. Clients of the sound gateway were reset 11 to 25 times in 30 s.
- **Found by** an independent check of clients and connectors, by a model.
- **Cause.** While a probe is out, the primary delays all input by the slowest gateway's lag. TCP took the delayed ACKs for silence. A step's wait could do the same.
- **Fix.** The primary tells TCP whether input waits in its queue. Meanwhile no retransmission or keep-alive ends a connection.
- **Test.** `patience::no_peer_is_given_up_while_*`, in `tcp`.
- **Cost.** A dead peer is given up only at a timeout at which nothing waits.
- **Not chosen.** To let bare ACKs pass misses those that come with the next request. To say that TCP is cut off gives each peer its whole time again, so a service with frequent steps would never drop a dead one.
