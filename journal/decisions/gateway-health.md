# When a gateway is healthy
Area: Failover

- **Problem.** A gateway that its router could reach, and that could reach no node, stayed healthy and lost its share of the clients' packets.
- **Choice.** While it seeks a primary, it probes four nodes every 50 ms. After ten rounds with no answer from any, it is unhealthy until one answers.
- **Result.** Its clients move to another gateway within the promised stall. An idle gateway still sends nothing.

| Option, by reasoning | Why not |
|---|---|
| Probe every node all the time | A node's idle traffic would grow with the number of gateways. |
| Unhealthy when many services are late | With one service that is holding, every gateway would be withdrawn, and clients told that there is no route. |
| Unhealthy when most nodes are silent | Losing four nodes of six would take all gateways from a service that lives on the other two. |
| Unhealthy when its cores are full | Its share would go to the others, which are as busy, and then theirs. |

A gateway that reaches some nodes but none of one service's is still healthy, and that service's clients there wait.

Rounds are counted, and not time, so a gateway that was paused doesn't wake up unhealthy. The nodes are drawn at random, since neighbouring addresses fail together.
A probe is a sealed, empty message that the tunnel itself answers. A new handshake would have needed no new message, but gives every replica on the node a new ticket.

**A gateway that has stood still is now held down for 600 ms.** The test of a flapping gateway stalled for 3.2 s in 2 runs of 32. Our reading, from the times alone: a client's second try lay in
the paused gateway, which was killed as soon as it was healthy again, and its third met that outage. The fourth comes after 3 s. With the hold-down no run of 24 passed 1.6 s, which is
too few to prove it. A flap on a fixed clock, and a hold-down after a start, [came later](../bugs/crashing-gateway.md).

`a_gateway_that_reaches_no_node_is_not_healthy` failed once in a full run, where the gateway stayed in the route, and once in 48 runs alone. A gateway that carries none of the test's eight
connections never probes, but that would explain only one run in 256. The cause is not known.

**Later.** This is still what `/health` says. Routes now go by [a rank](routing.md), for which a shared gateway does probe all the time.
