# One overheard question let anyone speak for a gateway for good
Area: TCP and gateways

- **Showed.** By reading: a router used one random number for all its questions. One forged answer with a late round had it ignore the gateway's own from then on, and a repeated answer kept a dead gateway in the route.
- **Found by** a reading of the routers' checks, by a model.
- **Cause.** The number was tied to neither the gateway nor the round.
- **Fix.** It is a keyed hash of both, and a round is answered once (`routing/src/watch.rs`).
- **Test.** `an_overheard_question_*`, in `routing`.
- **Cost.** A hash for each question and answer. The messages are unchanged.
- **Left as it is.** Whoever stays on the path can still answer first. Signatures would need a key on each router, which `route` is documented to do without, and that attacker could still move a route by dropping answers.
- **Why a key would gain little.** Its answer counts only as from a listed gateway, and routes lead only to those. It can so keep a dead gateway in the route, or with `--follow` name other addresses.
  But `route` needs its gateways on its own link, where the same machine can answer ARP for them, and then drop or read the clients' packets themselves. With no key, nothing tells its answer from the gateway's, since it sees all that the gateway sees.
