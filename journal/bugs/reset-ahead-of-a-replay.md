# A reset could pass the last request that another gateway had yet to replay
Area: TCP and gateways

- **Showed.** With packets sprayed over two gateways, two requests that were sent with a reset were lost in a node's crash or pause.
- **Found by** an independent check of the clients' record, by a model, as a lead. The cause was found by reading, and that run was not repeated.
- **Cause.** After a brief hold, input that can overtake no request goes in before a silent gateway has replayed. A reset passed for such input. TCP answers one that is ahead of its bytes with an ACK, which draws the client's exact reset.
- **Fix.** A reset waits for the whole replay.
- **Test.** `a_reset_waits_for_a_last_request_*`, in `ingress`.
- **Cost.** What is behind a reset waits with it, for up to 0.3 s beside a gateway that has just died. Any fresh request did so already.
