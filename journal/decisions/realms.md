# Declared realms
Area: Failover

- **Problem.** The primary worked out from sequence numbers whether two gateways reach the same machine, though [no packet can tell](../bugs/unheard-reset.md). The default assumed that they might not,
  so a fleet behind routers waited 15 minutes for a rebooted peer, and kept [calling through a gateway without a link](../bugs/calls-through-a-withdrawn-gateway.md).
  And gateways judged datagrams by [an old `--connect-to`](../bugs/old-connect-to.md), and by [a list of writers that a restart emptied](../bugs/forgotten-subscriber.md).
- **Choice.** A gateway declares its realm, and by default all share one. The realm decides whose bare reset or rival SYN counts, and which gateways are tried.
  The primary enforces `--connect-to` outside the sandbox, with a ring of writers in the image.
- **Result.** Four known issues are gone. What is left is a limit: datagrams to a host that answers nothing at all.

## What went

- The scope "unknown", and the proof of a reset's origin from the number that it repeats. That cost a lookup for each segment that left, and had a timer of 5 s.
- The gateways' lists of writers, the search for the gateway that had heard a port, and its guess of 500 ms. `replica` no longer knows `--connect-to`.
- A silent client's bytes, and those of a connection whose gateway has died, are no longer shown to another realm.

## Options, by reasoning

| Option | Verdict |
|---|---|
| The realm in TCP's key | No. A segment that finds no connection draws a reset, so a changed setting, or the upgrade itself, would reset clients. An ACK that moves a connection on still changes its realm. |
| Each retransmission tries the next gateway | No. TCP's timer doubles, so four dead gateways cost 3 s, and resets and datagrams have no timer. Confirmations and pings stay. |
| A table of realms on the nodes, from etcd | No. A primary without etcd would lack a new gateway's. Each message names its realm by a hash of 32 bits, which fits once one field has a fixed width and serials are held to 49 bits. |
| Delete the 900 ms in which a port's old client is asked first | No. A shared realm is now the default, so it is likelier to be wrong. With the wait, a wrong realm costs a connection only while its client is silent. |
| Delete a new primary's 1.5 s for resets through other gateways | No: it keeps [last words](../bugs/request-before-a-reset.md) from being overtaken. But such a reset now waits, where it was dropped, which mends the idle connections that stayed open. |
| Keep writers only while the service has a rule | No. A failover before a narrower rule would lose its subscribers. A new writer costs one or two records of about 20 bytes, and a known one two lookups. |
| Gateways check nothing | They still check SYNs, the source and the daemons, which needs no memory. Code that has taken over a replica gains datagrams to the gateways' networks. |

## Costs

- Two machines with one address, behind gateways that were told nothing, were kept apart and now need a `realm`. The changelog has that step.
- A new primary sends an unasked datagram by address alone, as it always did without `--connect-to`. If two realms have that address it may pick the wrong one, until the subscriber writes again.
- A connection that a gateway without `unique_clients` carried before the upgrade has saved that gateway's own realm. It takes the shared one with its next byte.

## A gateway under a new name

A private realm goes by its gateway's name. When the simulator replaced such a gateway, a client that only listened was never reached again: the newcomer's claim was of another realm. That was 2 to 3% of the seeds with bad disks.
Another private gateway is now tried once the carrier's has been forgotten, as it is after any change of primary.

## The default, since then

To presume one realm let [one machine end another's connection](../bugs/twin-ends-a-connection.md). The shared realm is now declared, and gateways that declare none go by proof.
A realm is now [required](required-realms.md), and the proofs are gone.
