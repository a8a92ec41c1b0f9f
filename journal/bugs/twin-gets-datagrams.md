# Two machines with one address got each other's datagrams
Area: TCP and gateways

- **Showed.** Both asked a service 50 times a second, with no fault. From different ports, half of the answers went to the wrong machine. From the same port, the wrong client read 192 to 198 of 400, with named realms too.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** A datagram left by the gateway where its address had last been heard. And any gateway could take over a flow while the service was still answering it.
- **Fix.** Unless a realm is declared, a flow keeps its own gateway (`delivery/src/datagrams.rs`). It leaves while that is given up, or once a ping has had no answer there, and then one elsewhere.
  Datagrams of one flow through two gateways take turns: the second's wait until the first's have had as many answers, for a second at most (`turns.rs`).
- **Test.** `twins::datagrams_*`, `twins::machines_that_ask_*` and `twins::an_answer_that_is_lost_*`, in `replica`.
- **Cost.** When a route moves, datagrams that get no answers wait for up to a second. For 2 s after a flow has changed gateways, a datagram that a gateway loses is not sent again.
- **Weighed, and not built.** To drop the second machine's datagrams, which would lose some at each move of a route. To show the program another port for it, which would change a client's port at such a move.
- **Open.** A subscriber whose gateway has died must be reached through another, and it need never say anything. So nothing tells it from another machine with its address, and datagrams then go by address.
  `twins::no_other_machine_gets_datagrams_while_*` is expected to fail. A new primary [knows each writer's gateway](listener-in-another-realm.md).
  And to the program, two machines with one address and port are one peer. Turns serve only one answer for each request, within a second.
- **Open, with no fault.** A silent subscriber's firewall drops pings, and the other machine answers them. After 1.4 s that one gets all datagrams, as with the release. `twins::no_other_machine_gets_the_datagrams_of_*` is expected to fail.
  The packets are those of a gateway that has lost its link before the first ping, which `other_datagrams_go_the_way_*` demands to be left. To ask for an earlier answer through the own gateway would leave that subscriber with nothing, for good.
- **Turns lost large datagrams at first.** A second independent check, by a model, found that a route's move lost 200 datagrams of 3,000 bytes. Only first fragments have ports, so only they waited, and the others overflowed TCP's 64 places.
  Later fragments now wait with their first, if that came before them. The test is `twins::later_fragments_wait_*`.
- **Why the open cases stay.** Take two networks. In one, both gateways reach the subscriber. In the other, the second reaches another machine with its address. The subscriber says nothing, and the first gateway dies.
  Pings through the second are answered alike in both, so the primary sees the same. To hold the datagrams in the second network is to cut the subscriber off in the first. Named realms tell the two apart.
- **Ended** by [requiring a realm](../decisions/required-realms.md).
