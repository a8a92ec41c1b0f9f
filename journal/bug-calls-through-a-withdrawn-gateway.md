# A service's own calls went for ever to a gateway that had lost its link

- **Showed.** A service called a database every 2 s. The gateway that had last heard that host lost its link, and the router withdrew it. No call got through in 30 s, though the other gateway was well.
- **Found by** a tester of what clients see.
- **Cause.** [The fix for clients' connections](bug-withdrawn-gateway.md) left out what goes by address alone: SYNs and datagrams. A database never speaks first, so nothing showed the other way.
- **Fix.** Among gateways that are told `unique_clients`, a SYN or a query to a name server is also tried through the others after 400 ms with no answer. The answer shows the way to that host from then on.
- **Test.** `a_syn_with_no_answer_*` and `a_name_query_with_no_answer_*`, in `replica`.
- **Cost.** The first call after such a fault takes 0.4 s longer. A host that takes over 400 ms is asked again through each such gateway, after up to two questions to every gateway. The primary keeps each SYN until its answer; that was not measured.
- **Tried in vain.** A second tester broke the first form twice. It tried every shared gateway, so 0.7 s of lost SYNs moved the calls for good to another machine with the same address.
  And it doubted only a SYN that was repeated, which a program that gives up within 300 ms never sends.
- **Open.** Without `unique_clients` all calls keep their gateway, since nothing tells their host from another with its address. `calls_leave_a_gateway_*` is expected to fail.
  Other datagrams keep their gateway. Many draw no answer at the best of times, so silence shows nothing, and the gateway can't tell that its packets are lost.
  `other_datagrams_leave_a_gateway_*` is expected to fail.
- **Not done.** To send them both ways would count each figure of a healthy `statsd` twice. To take turns would lose a share of them for good, and hide that.
