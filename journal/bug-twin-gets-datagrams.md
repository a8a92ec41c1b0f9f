# Two machines with one address got each other's datagrams

- **Showed.** Both asked a service 50 times a second, with no fault. From different ports, half of the answers went to the wrong machine. From the same port, the wrong client read 192 to 198 of 400, with named realms too.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** A datagram left by the gateway where its address had last been heard. And any gateway could take over a flow while the service was still answering it.
- **Fix.** Unless a realm is declared, a flow keeps its own gateway (`delivery/src/datagrams.rs`). It leaves while that is given up, or once a ping has had no answer there, and then one elsewhere.
  Datagrams of one flow through two gateways take turns: the second's wait until the first's have had as many answers, for a second at most (`turns.rs`).
- **Test.** `twins::datagrams_*`, `twins::machines_that_ask_*` and `twins::an_answer_that_is_lost_*`, in `replica`.
- **Cost.** When a route moves, datagrams that get no answers wait for up to a second. For 2 s after a flow has changed gateways, a datagram that a gateway loses is not sent again.
- **Weighed, and not built.** To drop the second machine's datagrams, which would lose some at each move of a route. To show the program another port for it, which would change a client's port at such a move.
- **Open.** A subscriber whose gateway has died must be reached through another, and it need never say anything. So nothing tells it from another machine with its address, and datagrams then go by address.
  `twins::no_other_machine_gets_datagrams_while_*` is expected to fail. A new primary knows no flow's gateway either, until that flow writes again.
  And to the program, two machines with one address and port are one peer. Turns serve only one answer for each request, within a second.
