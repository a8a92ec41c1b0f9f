# Routes that follow the gateways
Area: Failover

**In short.** Gateways state a rank and never withdraw while they forward; routers take the best, by BGP or without.

## The problem

The bound of 3 s rested on a router that only the lab had. Set up as the guide said, with one of two gateways away for 12 s:

| routing | SIGTERM | link cut | process frozen |
|---|---|---|---|
| a static route over both | 13.9 s | 13.8 s | not run |
| plain BIRD, with BGP and BFD | 13.9 s | 0.4 to 0.7 s | 12.1 s |
| the same, and a shell loop that polls `/health` | 0.2 to 0.5 s | 0.7 s | 0.7 to 0.8 s |

BFD shows that BIRD lives, and the gateway is another process. And a gateway was [healthy if any node answered](gateway-health.md) a small probe.
One that was cut off with its rack kept its clients for 21 s of a cut of 20, and one that lost large packets for 13 s of 12.

## What was built

- **A rank in place of a verdict.** A gateway that reaches only its own rack can't tell whether the other racks are dead. Only a router that hears two gateways can. So a gateway says how well it does,
  and routers take the best. "The last route is never withdrawn" then needs no rule of its own, in BGP either, where a worse rank is a longer path.
- **Checks over UDP, every 25 ms, five missed.** A Linux client sends again after 0.2 and 0.6 s, so waits stay under 0.5 s only if the route has changed within 0.2.
- **`announce`** runs BIRD as its child, makes the same checks, and rewrites BIRD's settings. **`route`** is the lab's router, shipped. The lab now runs it.
- **A survey of the nodes,** with probes of full size both ways. A service counts as missed without most of its nodes.

The longest wait, in milliseconds, in three runs each of `bench routing`:

| the gateway is | `route` | `announce`, to BIRD |
|---|---|---|
| stopped | 15, 11, 9 | 15, 11, 13 |
| killed | 341, 333, 211 | 197, 201, 340 |
| frozen | 356, 293, 221 | 220, 195, 280 |
| cut off | 362, 226, 331 | 296, 292, 194 |
| cut off from the nodes alone | 1,583, 1,653, 1,598 | 1,597, 1,606, 1,599 |
| losing large packets | 1,083, 1,530, 1,618 | 1,568, 871, 1,578 |

The last two miss a client's second try, since a node counts as lost only after 0.5 s. A shorter time would lower gateways for a node's hiccup, and was not tried.

## A gateway that hears no node

Shortening that time for each node would need sweeps of a whole fleet after one lost probe, and would lose every node that is 0.1 s away.
So a gateway also asks something narrower, every 20 ms: whether *any* node answers a probe of full size (`gateway/src/daemon/hearing.rs`). It asks the one that answered last, and four at random after a miss.
Answers then come in a stream whatever the round trip. After two silent rounds it is no longer sure of its reach, and after four it lowers its rank.

| the gateway is | `route` | `announce`, to BIRD |
|---|---|---|
| cut off from the nodes alone | 353, 240, 269 | 370, 208, 201 |
| losing large packets | 268, 242, 259 | 255, 256, 258 |

It costs each shared gateway 75 kB/s each way. Its probing thread now takes 0.85% of a core, and the nodes about 0.4% for each gateway. Probing only while clients send would save that, but an idle standby would then seem surely better whenever all nodes stand still.

**With its rack.** A gateway that was cut off with some nodes still heard those, and its clients waited 1.65 s. The question is now whether *any service's majority* answers. It asks the last one that did, and after a miss all nodes of two services at random.
That doubles the probes. With `bench routing --with-rack`:

| the gateway is cut off with | `route` | `announce`, to BIRD |
|---|---|---|
| the primary's node | 383, 385, 339 | 354, 377, 1,232 |
| a backup's node | 199, 340, 346 | 182, 281, 171 |

The one wait of 1.2 s was not traced.

Probes' answers now wait in the socket for the next round, so that the thread wakes once for each. With `bench gateways --gateways 32 --services 12`, that only made up for the further probes: 37, 35 and 43 thousand answers for each core, against 36, 38 and 38 before both changes.

If the rack has some service's majority, as with only two racks, the gateway may find that one, and is then lowered only by the survey.

## Options, by reasoning

| Option | Why not |
|---|---|
| Go on polling `/health` | It is answered on the thread that also checks signatures and reads etcd, and one lost segment costs 200 ms, which is more than the whole allowance. |
| Fail `/health` when services are missed | With one service that has lost its majority, every gateway would be down, and `status` would call all services unreachable. |
| Ask the other gateways whether they serve it | Gateways don't know each other, and four in one cut-off rack would agree that the service is dead. |
| Ask etcd which nodes live | It learns of a death after 5 s, and the cut takes it away too. |
| Rank by the number of missed services | Gateways notice a double failure at different moments, and the last would get the whole fleet's clients. Hence three steps, and none for under 2%. |
| Probe only while clients wait | Lost large packets delay no lease, so nothing waits. And a gateway out of the route has no clients, so it would never return. This undoes "an idle gateway sends nothing": it costs each node 3 kB/s each way for each shared gateway, and less beyond 40 nodes. |
| Have the gateway answer BFD | It would catch a frozen process as soon, but can't say "I am the last resort", and is a protocol to write. |
| Run BIRD inside the gateway's unit | The process that is to be watched would be the watcher. |
| Have `route` take every network that a gateway names | Checks carry no signature, and a gateway could then draw a client's default route. It is `--follow`. |

## A wrong guess: that moving a connection costs nothing

With both backups paused, two gateways lowered their ranks 28 ms apart, and for that time the route had only one. Clients' second tries fell into it, and went through a gateway that had not seen their requests.
That defeated [the mend for an outage that passes for a round trip](../bugs/outage-as-round-trip.md): 10 of 16 clients came out with timeouts of 6 s, and its test failed.
Waiting before a change would have pushed real faults past a client's try at 1.4 s. So a gateway also says what it is sure of, without the nodes that have missed two probes or have just returned,
and `route` drops a gateway only for one that is surely better. BGP has only one order, so there connections can still move for a moment when many services lose their majority.

## Connection tracking

With `ct state invalid drop` on two gateways, 5 and 8 of 16 connections froze for good when a gateway came back with a stale entry.
`notrack` for the whole network cures it, but would break address translation on that machine, and rules that let answers through as established.
`nf_conntrack_tcp_be_liberal` is for the whole machine, and still refuses a SYN-ACK whose SYN left by another gateway.
So the gateway marks as untracked only what tracking has just called invalid. It does nothing about a full table of connections.

## Left

A gateway with a slow or lossy link answers enough probes to stay fit. A rank covers only the services in a gateway's own table, so one that lacks some may outrank one that knows them to be stopped. If `announce` alone is frozen, BIRD keeps the last announcement.
