# Copysets, one wave of repairs, and a bounded pass
Area: Operating and security

- **Problem.** In a fleet of 300, 16% of all pairs of nodes stopped a service by failing together. A lost rack was repaired in waves. With 1,000 nodes a pass of the controller took up to 4 s.
- **Choice.** Let a node keep to 16 partners, ration repairs only by their receivers, and bound each pass's searches.
- **Result.** 5.7% of pairs, one wave, and 0.2 to 0.5 s.

All figures are of made-up fleets, from `cargo test -p control --lib large:: -- --include-ignored --nocapture`, in the optimized test build, on a busy AMD machine. They are single runs, and count no signing and no etcd.

## Copysets

The planner avoided pairs that shared a service, which spreads a node's failovers best, and makes the most pairs fatal. Now a node does so only until it has 16 partners. After that a further partner counts as a few replicas more on the candidate.
Fixed sets by hashing were not tried: they would have to be mended for every unlike processor, full node and lost rack, and a cost needs no state.

| A further partner counts as | Fatal pairs of 300 nodes | with a rack lost | after its return | Replicas a node, as placed |
|---|---|---|---|---|
| before | 16.1% | 16.1% | 16.0% | within 22 to 26 |
| **2 replicas** | 5.7% | 4.9% | 7.5% | within 22 to 26 |
| 3 | 5.6% | 4.9% | 7.3% | 23 to 27 |

Eight perfect sets would give 5.4%. With 1,000 nodes it fell from 6.0% to 1.8%. Evening out a returned rack makes new partners, and nothing gathers services again, so the share may drift up over many such events. A fleet that is already placed is not moved for this.
The price is that two failures which do stop something stop about three services. Fleets of up to 16 nodes are placed as before.

## One wave

A repair used to wait until all three members took part in fewer than four copies. The first wave had 332 of a rack's 912 repairs. Senders share their node's budget anyway, so now only the receiver counts, up to five, and all 912 begin at once.
Copies then still began 15 s after the loss. [Stand-ins](stand-ins.md) came later.

## The pass

The longest pass with 1,000 nodes and 10,000 services, in ms:

| | before | with bounded searches | and less work for each service |
|---|---|---|---|
| at rest | 394 | 440 | 180 |
| a rack is lost | 1,186 | 693 | 329 |
| it returns | 3,713 | 563 | 212 |
| with every node hot too | 4,351 | 411 | 198 |
| a rack is lost, and there is no room | 3,377 | 695 | 512 |
| what `status` computes and parses, of 40 MB | 633 | 682 | 423 |

- **Searches.** A node that would lose even at its best is skipped before any map is read. Balance makes 1,000 searches a pass in its own order, and beyond those one service in 64 has a turn, so none starves. Only the most urgent replicas without a place look for a way to make room.
- **Each service.** A profile at rest had a sixth of the time in finding the primary's report again and again, and most of the rest in maps and in copying records. `Health` now finds it once, a pass makes it twice for each service and not four times, and a record is copied only if it changes.

A pass still looks at every service. Keeping `Health` and the loads between passes would make its cost follow what changed, and would end `reconcile` as a pure function of the fleet.
