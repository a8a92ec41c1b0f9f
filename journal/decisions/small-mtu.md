# Small MTUs, and BFD's ports
Area: Failover

**In short.** A datagram that doesn't fit travels as two halves. A rule makes BFD's port lawful, and a gateway without BFD ranks lower.

## A network under 1,500 bytes

The tunnel's packets have 1,480 bytes. With an MTU of 1,450 Linux cut them into fragments, 63,000 from one gateway in 8 s. Behind a filter that drops fragments no load could begin, and nothing named the cause.

| Option | |
|---|---|
| A smaller MTU for services | It is saved in each service's TCP, so running ones could not change. Placements, claims, probes and heartbeats are sized to the datagram too, and each would need the setting. Not built. |
| **Send what doesn't fit as two halves** (built) | One place covers every message, running services and any MTU from 1,280. Full packets cost twice the datagrams, as fragments did, but still leave as trains. Its speed was not measured. |

- **No setting is needed where the routes know.** Linux cuts a lone datagram into fragments silently, but refuses it if it is sent as a train of one. That refusal is the signal, so it follows the route and path MTU discovery with no state.
  Forbidding fragments on the socket would have done too, but a peer of release 0.3 still needs them.
- **`mtu` is for paths that say nothing.** Finding that by probes was rejected: a path that loses long packets because it is broken should be left, and the gateways' rank does that.
- A half is named by the end of its datagram's tag, so a gateway's threads need no common counter. It keeps the first byte, by which Linux chooses the thread.
- A test's filter for "lone datagrams of 701 to 1,480 bytes" dropped no half: between local machines a train stays one longer packet.
  One for 1,401 to 1,480 bytes dropped the two halves of some lengths, each time that they were repeated, and 4 of 20 runs stalled. The test now has Linux cut trains before the link.

## BFD

BIRD takes BFD's source port from Linux's range, of which 58% is below the 49152 of RFC 5881. Behind a router that drops those, BGP came up alone, the gateway was `fit`, and its loss cost 7 to 13 s.

| Option | |
|---|---|
| Demand a narrower `ip_local_port_range` | It takes over half of the ports from the whole machine, and a refusal would stop gateways that work today. |
| Restart BIRD until it draws well | Each draw ends the sessions, and several links need several good draws at once. |
| **Rewrite the port with an nftables rule** (built) | Nothing answers to that port, so it needs no state. `announce` needs `CAP_NET_ADMIN`, which BIRD doesn't inherit. AF_XDP would have left the nodes' packets to Linux for any output chain, so it knows this table by name. |

Whatever the cause, a router with BGP and no BFD is told of a rank one step worse, at once. That ties with a gateway that is held down, and beats one that misses services.

**BGP's back-off.** With lawful ports, a trial that restarted both gateways until one drew a low port went on for six rounds, and then found no route. BIRD doubles its wait after each lost session, and we allowed 8 s:
the route came back after 1.1, 2.1, 2.1, 5.1, 5.1 and 7.1 s, also before this change. The limit is now 3 s. The price is that a gateway on a flapping link returns more often.
