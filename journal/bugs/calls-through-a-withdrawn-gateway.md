# A service's own calls went for ever to a gateway that had lost its link
Area: TCP and gateways

- **Showed.** A service called a database every 2 s. The gateway that had last heard that host lost its link, and the router withdrew it. No call got through in 30 s, though the other gateway was well.
- **Found by** an independent check of what clients see.
- **Cause.** [The fix for clients' connections](withdrawn-gateway.md) left out what goes by address alone: SYNs and datagrams. A database never speaks first, so nothing showed the other way.
- **Fix.** Among gateways that are told `unique_clients`, a SYN or a query to a name server is also tried through the others after 400 ms with no answer. The answer shows the way to that host from then on.
- **Test.** `a_syn_with_no_answer_*` and `a_name_query_with_no_answer_*`, in `replica`.
- **Cost.** The first call after such a fault takes 0.4 s longer. A host that takes over 400 ms is asked again through each such gateway, after up to two questions to every gateway. The primary keeps each SYN until its answer; that was not measured.
- **Tried in vain.** A second check broke the first form twice. It tried every shared gateway, so 0.7 s of lost SYNs moved the calls for good to another machine with the same address.
  And it doubted only a SYN that was repeated, which a program that gives up within 300 ms never sends.
- **Mended later: other datagrams.** Many draw no answer at the best of times, so silence shows nothing. With `unique_clients`, a host that has been silent for 1 s now gets a ping beside its next datagram (`delivery/src/hosts.rs`).
  The ping is tried through the other gateways as a SYN is, and its answer shows the way. On a local cluster, with 20 datagrams a second, none of 160 had arrived after the link was cut. Now 18 are lost, and none comes twice.
  Tests: `other_datagrams_go_the_way_*`, `a_ping_goes_only_*` and `a_host_that_answers_no_ping_*`.
  Such a host gets a ping each second. One that answers none gets fewer, down to one in 30 s, and each of those costs up to two questions to every gateway.
- **Open.** Without `unique_clients` all calls keep their gateway. So do datagrams to a host that answers no ping. `calls_leave_a_gateway_*` and `datagrams_leave_a_gateway_*` are expected to fail.
- **Why no fix is possible once the link is lost.** Nothing passes the first gateway, and something answers through the second. That is so if the first has lost its link. It is also so if the host is down for a moment,
  and the second reaches another machine with its address. To move the calls would then give one database's writes to another. And a host that never answers anything looks the same through a sound gateway as through a broken one.
- **Not done.** To send datagrams both ways would count each figure of a healthy `statsd` twice. To take turns would lose a share of them for good, and hide that.
  A call that leaves by one gateway and is answered through another shows beforehand that both lead to one machine. But a router that hashes only addresses seldom gives that proof, and a new primary would have lost it.
- **Since then,** [realms are declared](../decisions/realms.md), and calls move by default. Datagrams to a host that answers nothing still don't, and `subscribers::datagrams_leave_a_gateway_*` is expected to fail.
  In that test the gateway has a sign of its lost link, since its router's checks have stopped. To have it give up such datagrams then has not been tried.
