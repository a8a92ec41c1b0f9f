# A realm is required
Area: Failover

- **Problem.** Between gateways that declared no realm, the primary guessed whether an address meant one machine. [No packet can tell](../bugs/twin-gets-datagrams.md), so two bugs stayed open:
  a machine that had never asked got 79 of another's datagrams in 4 s, and [a rebooted peer's reset went unheard](../bugs/unheard-reset.md). Each proof that was added had bred another bug.
- **Choice.** A gateway for other machines doesn't start without `realm` or `unique_clients`. `token` refuses to make one, and the package's `preinst` refuses to install over one.
  `issue` only says so, since the option may still be given to the daemon.

| Option | Verdict |
|---|---|
| The shared realm as the default | No. [A twin ends another's connection](../bugs/twin-ends-a-connection.md). |
| A realm for each gateway as the default | No. A client that only listens is stranded when its gateway dies. |
| More proofs | No. The two networks send the same packets. |
| The operator says it once | Chosen. It costs one setting in the upgrade. |

## What else leaked

To delete the undeclared mode alone would have made twins worse off, since declared realms had two leaks that it lacked or shared.

- A new primary that knew no gateway for a connection sent its data through any gateway with a realm, also another. Outside the shared realm it now probes first, which costs a listening client one round trip.
- Datagrams left a private or the shared realm after 0.1 s, or once their gateway was lost. They now wait for their own realm. So a UDP client on the machine of a gateway that is renamed must write again.

## Gateways of release 0.3

One that declares nothing is a realm by itself, which is also what that release saved. Other gateways are still probed for its connections, so a client that only listens outlasts its gateway's upgrade.
With two such gateways and new nodes, a client in `BLPOP` was answered 0.2 to 0.9 s after either gateway was killed, also once one of them had been upgraded (four kills).
To take it for the shared realm would have been one line, and would have let a twin end a connection during the upgrade.
What was saved under such a gateway's name counts through that gateway, whichever realm it declares later. Until they next send, such clients' resets and datagrams take no other.

## One client was refused as if it were two

- **Showed.** In holds of 1.4 s, clients reset connections and soon used a port again, through the other gateway. 8 or 9 of about 2,150 were refused. An independent check of stalls, by a model, found it.
- **Cause.** Any segment of the old connection that the primary got after the new SYN counted as a second machine's. A replay brings such segments late, and the reset itself counted too.
- **Fix.** A segment counts only if it is no replay, its gateway had by then confirmed a packet that was sent after the SYN, and its client has not reset the connection. A SYN that has come only in a replay is never refused.
  The confirmation needs no clock, so a gateway on a longer path can't fool it.

## Tests and size

`twins::*` and `without_realm::*`, in `replica`; `package::preinst`; `operating::mistakes::a_gateway_for_other_machines_*`.

`delivery` went from 2,424 lines to 2,213. Three time constants went (5 s for a reset, and two for seeking a missing gateway again), and none came.

## Listeners stayed tied to their old gateway

- **Showed.** After the documented upgrade from gateways with no realm, a UDP listener got nothing once its first gateway was dead and the primary had changed. So did a service that listened to another.
  Found by an independent check of realms, by a model.
- **Cause.** The image had the realm that 0.3 saved, which is that one gateway's. Each new primary learnt the declared realm only from that gateway, and forgot it with its term. A listener never writes, so this lasted for good.
- **Fix.** When that gateway claims the listener in another realm, the primary saves it (`Event::Resettled`). To take the old realm for the shared one would have given a twin its datagrams.
- **Left.** A listener that has been sent nothing since the upgrade still needs its old gateway once.
- **Tests.** `without_realm::a_listener_that_was_saved_with_no_realm_and_reached_once_*`; `a_writers_new_realm_is_saved_*`, in `primary`.
