# Clients on two machines with one address
Area: Failover

- **Problem.** A new primary asked the gateways who reaches a client's *address*. With containers or NAT two did, the first won, and the other's connections hung.
- **Choice.** It asks who has seen that *connection*, guesses only when nobody has, and believes a bare reset only from the connection's carrier.
- **Result.** Such connections outlast a drain and their gateway's restart. A second connection between the very same ports is refused, with a reason in the log.

**The hang was the lesser half.** The wrong machine's Linux answers a stray segment with a reset that has exactly the right number, and the service
obeyed it. That needs no drain: it is enough that a client's own gateway is down for 500 ms, while another machine has its address.
So "ask more precisely" alone was not enough.

| Option, by reasoning | Why not |
|---|---|
| Save each connection's gateway in the image | The kernel would learn of gateways, and a router moves connections among shared ones all the time. |
| Gateways that serve only their own machine never guess | A restarted one knows no connection, and a client that only listens never speaks first. |
| A gateway probes its host with a segment of its own | Clients would get packets that come from no epoch. |
| Send to every gateway that reaches the address | With 60 shared gateways, the loss of one would multiply its traffic by 60. It is the last resort, 100 ms after one guess has drawn no answer. |

A gateway remembers where each connection's numbers stood, not just its ports: ports are used again, and it may never have seen the end.

**The price.** A client that has rebooted, and whose route has moved to another gateway meanwhile, resets in vain. The service gives that connection up
after 15 minutes, as if the machine had vanished. [Later](../bugs/unheard-reset.md), `unique_clients` ended that. Datagrams that a service sends unasked still go by address alone.

**`dev`'s blackhole route** was there, but was added a few milliseconds after forwarding was turned on. A SYN in that gap got "network unreachable".
`gateways::a_connect_waits_while_every_gateway_restarts` failed on its first run before the two steps were swapped.
It later failed once more, with "no route to host". The lab has no ARP, so we infer that a SYN was routed just before forwarding was turned on, and refused just after. Both steps now come before the gateway's link.
