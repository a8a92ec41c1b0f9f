# The fence, and gateways that can't reach the primary
Area: Failover

- **Problem.** A new primary must outwait the old one's leases, without knowing which gateways hold any.
- **Choice.** Let each append and vote say how long leases may still run, and let backups relay for a gateway that can't reach the primary.
- **Result.** The wait overlaps with detection: in the simulator a crash costs 262 ms at p50.

A new primary must outwait the old one's leases. There may be hundreds of gateways, some dead, and it doesn't know which held one.

**Options, by reasoning.** Waiting a whole lease after each election adds it to the time of detection: 180 + 300 ms, too close to the 500 ms
target. Asking every gateway waits for the dead ones just as long. Instead each append says how long the leases may still run, and each vote repeats
that, so the wait overlaps with detection, and is nothing for an idle service. A handover passes on the list of holders, who end their leases by answering.

**Relay, not failover.** When the backups reach the primary and a gateway doesn't, moving the primary fails as soon as three gateways each reach a different
pair of replicas, and it fights the preferred placement. Backups pass packets on instead.

**Wrong guess:** that TCP's own resending would cover losses in the tunnel. It does, but with waits that double, so after a few seconds
of trouble it alone broke the 3 s promise (see `failures-replication.md`). Both ends of the tunnel now send again what stays unconfirmed.

Stalls in the simulator (simulated time; links of 0.05 to 3 ms, detection after 180 ms; about 4,000 runs each):

| Fault | p50 ms | max ms |
|---|---|---|
| primary drained | 7 | 172 |
| primary loses power | 262 | 320 |
| primary cut off from the gateways | 208 | 418 |
| primary can send but not receive | 1,101 | 1,428 |
| primary's process stuck | 1,733 | 2,100 |

The lease of 300 ms sets the stall of a crash. A shorter one would cut that, at the price of more requests for leases on a busy machine.
