# A FIN, fragments, datagrams and other services' packets went round the horizon
Area: TCP and gateways

- **Showed.** One gateway stood still with an aborted write, and a newer one was confirmed through the other. The old one then went in, in three ways: 9 of 9 times if its FIN completed it, 12 of 12 if either write was in IP fragments, and 11 of 12 if a service had sent it.
- **Found by** an independent check of clients and connectors, by a model. The rest of the table was found by listing every way in.
- **Cause.** Each part had its own idea of a request.

| Input | Went round because | Now |
|---|---|---|
| A FIN | TCP, the queue and the gateway looked only for bytes. | `Segment::is_input` counts it, and TCP keeps it back like a byte. |
| Fragments of a segment | They have no ports, so nothing judged or replayed them. | The gateway joins them, and the primary does if they took two gateways or an older one. |
| Another service's packet | The gateway dated it when it passed the fence. | It keeps the date of the tunnel's queue, also between threads. |
| Two senders' packets in the mail, or among services | Each counted as one queue, though they are read sender by sender. | A place vouches only for one sender. |
| A datagram | Only its age was judged, and later fragments moved no horizon. | It is dropped if its gateway has held it and a much newer request has gone in. |
| Packets in the card of a machine that paused for 0.1 to 1 s | Only a longer standstill left the next packets in doubt. | One of 0.1 s does, for a tenth of its length. No virtual machine was tried. |
| A packet with no date | It passed for new. | It is stale. `Sandbox::deliver` takes only the queue's `Judged`. |

- **Tests.** `gate`, in `ingress`; `stale::a_stale_fin_*`, in `tcp`; the simulator's `old-bytes`, whose clients half-close and fragment; `a_services_packet_to_another_*`, `a_backlog_tells_no_place_*` and `a_segment_that_came_in_fragments_*`, in `gateway`.
- **Cost.** A gateway's standstill of over 0.1 s now loses its datagrams if other input went in meanwhile. An ordinary close moves the horizon, and so can cost a frozen gateway's last request. A segment in fragments crosses the tunnel nearly twice.
- **Left as it is.** A datagram is not dropped for a queue on its path, or that gateway would carry none for 15 s. A first draft dropped those of a replay too, and lost 103 of 5,898 in six handovers beside a queue. Nor is a name server's answer dropped, since a resolver would wait 5 s.

## The simulator

Its clients in `old-bytes` now half-close, fragment, and reset through the other gateway, and its polling program reads nothing in a pause. No service calls another there yet.
The first bytes of a request that a FIN completes count as input when a lost last request is judged, since the service can't tell them from a request.

With the guard against overtaken answers taken out, only 3 of 900 seeds failed, so that guard's test could have missed it by chance. It now plays only frozen gateways beside a far one and a crowd: 14 of 100 seeds fail, and none of 500 with the guard.
