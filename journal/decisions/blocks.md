# Blocks of addresses, and further networks
Area: Failover

**In short.** A hash orders the gateways for each block, and a further address is routed by its record.

## Blocks

With one equal-cost route, a gateway sees one or two of a service's 64 connections, and nothing shares a datagram. Datagram calls for a request were 0.38 with one gateway, 0.62 to 0.65 with two, 1.13 with eight and 1.41 to 1.44 with 32.

The plan was for control to give each block an active gateway and a standby in another rack. That needs records, racks for gateways, and etcd to be there when both have failed.
Instead every gateway offers every block, and a hash of block and gateway orders them. All others are standbys, so racks don't matter, and nothing is stored.

| | Assigned by control | By hash |
|---|---|---|
| both gateways of a block lost | waits for control, or falls to the equal-cost route | the third takes it as soon |
| evenness | exact | the busiest of 32 has under twice the mean of 600 blocks (`a_fleets_blocks_*`) |
| paths in a router, for 2,400 services | 1,200 | 19,200, of which 600 are in use |
| keeps a block out of its primaries' racks | could | no |

Only the second was built. A block has four addresses, since addresses are given out in a row: with 256, the whole fleet would use ten gateways.

Eight gateways, and four services in four blocks at 4,000 requests a second each, on eight cores of one machine with a debug build. The runs alternated:

| for a request | equal-cost | blocks |
|---|---|---|
| gateways' CPU, µs | 86.1, 86.2, 83.1 | 58.9, 58.7, 59.3 |
| datagram calls | 1.12, 1.15, 1.16 | 0.73, 0.77, 0.72 |
| primaries' CPU, µs | 95.3, 93.5, 95.1 | 91.2, 91.4, 92.1 |

These gateways were nearly idle, so much of their time is waking, and only the ratio means anything.

### They are now the default

We had guessed that with two gateways they gain little. They took [two gateways](gathering.md) from 41 to 33 µs a request with two services, and from 32 to 28 with five.
A gateway's fault then stalls all connections of half the services, and not half the connections of all. One thread carries several times what a primary can.
Tests still spread their connections unless they say otherwise, since that is the harder case.

`bench gateways --gateways 32 --services 12 --duration 3s`, with everything on eight cores, beside builds. In thousands of answers a second for each of the gateways' cores:

| | Requests | Pings |
|---|---|---|
| 7ba0775, alternating with the next row | 12.0, 11.0, 11.5 | 63, 62, 69 |
| with rings, gathering and blocks | 26.1, 49.1, 26.5 | 54, 48, 50 |
| the same, in six runs by itself | 28 to 34 | 42 to 62 |
| without blocks, once | 8.0 | 65 |

**That is 2.3 times 7ba0775 at the median, and the aim of three is missed.** Without blocks it is worse than 7ba0775: such gateways get a packet or two for each waking, and have more to do when idle.
Threads that forward nothing took 0.4 cores in one profile, against 1.6 for all with blocks, and two thirds of that was [probing](routing.md#a-gateway-that-hears-no-node).
Pings take the TUN device, and lose about what those threads cost.
The comparison favours 7ba0775. It had a static route and no checks of its health, and was a full release build, where ours had no link-time optimization, and `control` had none at all.

## Further networks

The first design sent the list of networks to the gateways, which would have saved it. That is a second table to keep through a lost etcd, and a whole /24 would go to the gateways while most of its servers were still on their old machines.
Now a network is only a permission in control. A gateway routes each address outside the services' network because it has a signed record with that address.
The cost is one route for each such service, and a lookup in a tree for each outgoing packet once there is one. Neither was measured.
