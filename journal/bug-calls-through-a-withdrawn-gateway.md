# A service's own calls went for ever to a gateway that had lost its link

- **Showed.** A service called a database every 2 s. The gateway that had last heard that host lost its link, and the router withdrew it. No call got through in 30 s, though the other gateway was well.
- **Found by** a tester of what clients see.
- **Cause.** [The fix for clients' connections](bug-withdrawn-gateway.md) left out what goes by address alone: SYNs and datagrams. A database never speaks first, so nothing showed the other way.
- **Fix.** A SYN that the service repeats, and any query to a name server, is also tried through the other shared gateways after 400 ms with no answer. The answer shows the way to that host from then on.
- **Test.** `a_syn_that_is_repeated_*` and `a_name_query_with_no_answer_*`, in `replica`.
- **Cost.** The first call after such a fault takes about 1.5 s. A name server that takes over 400 ms is asked again through each shared gateway. Each repeated SYN costs up to two questions to every gateway.
- **Open.** Other datagrams keep their gateway. Many draw no answer at the best of times, so silence shows nothing, and the gateway can't tell that its packets are lost.
  `other_datagrams_leave_a_gateway_*` is expected to fail.
- **Not done.** To send them both ways would count each figure of a healthy `statsd` twice. To take turns would lose a share of them for good, and hide that.
