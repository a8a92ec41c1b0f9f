# An independent check of timestamps and the last fixes of losses
Area: Independent checks

**In short.** A held echo slowed clients, and three adjacent blocks lose what 0.3 kept.

A model that wrote none of this code ran local clusters with Linux clients, on four cores of a machine whose load average was over 100. It judged [the changed tests](changed-tests.md#the-last-open-losses-and-a-balance-that-is-not-promised) too.

## An echo that was held

- **Showed.** By reading, and then with Redis. Both backups were paused for 10 s, while one client sent a request and another connected. Two answers later, each lost one request.
- **Cause.** The primary went on making answers, which echoed fresh timestamps and were then held. Linux times even a segment that it has sent twice by such an echo. That undid [the gateway's late ACK](../decisions/client-timers.md), which relies on its not doing so.
- **Fix.** No echo, but at the end of a call's handshake. It deletes the bookkeeping of the peer's latest timestamp.
- **Not chosen.** To clear the echo of a packet that leaves late. Each place that holds or repeats output would have to, and gateways of 0.3 can't.

| | The client's timeout, and its wait for the lost request | The same, for the one that connected |
|---|---|---|
| With the echo | 10.2 s, 2.3 s | 28.1 s, 13.9 s |
| Without | 0.2 s, 0.2 s | 0.2 s, 0.2 s |

Ports are used again as before. A download of 30 MB over a path of 20 ms took 0.7 s, and 0.7 to 0.9 s with the echo. A call to a server that gave SYN cookies kept its options.
`timestamps::*`, in `tcp`, now demand a zero where they demanded the echo. Only Linux was tried as a peer.

**Left.** A server that a service calls may still time a held end of that handshake.

## What held

Fourteen clients appended numbered items to one list, and each answer was compared with the list at the end. Ten closed first, and used 400 ports with `tcp_tw_reuse=1`. Four of those gave up after 0.35 s with a reset, and two were behind a NAT.
The faults were crashes, a pause, a drain, a hold, a power cut, dead gateways, reordering, and a crash in a flood of SYNs.

| Run | Answers | Aborts | Longest wait outside an outage |
|---|---|---|---|
| With the echo | 8,338 | 69 | 1.3 s |
| Without | 9,474 | 62 | 1.3 s |
| With the echo and all ports, from 0.3 node by node. The faults began beside gateways of 0.3 | 12,259 | 67 | 1.4 s |

No client saw a reset, and no item was forgotten, doubled or out of order. Each timestamp of ours was 1, and the clients' Linux dropped no segment for its timestamp. An imported service agreed to timestamps too. No clock was made to jump, since none goes into them.

A second recorder, with 500 requests a second for each service and a capture, found no broken promise and no early ACK: in seven scenarios with the echo, and five without.

**Aborted and last requests.** Ten scripted cases of frozen gateways, queues, jitter, probes and handovers undid no write and lost no last request.
Behind a queue of 0.9 s, the longest wait was 3.03 and 2.97 s with the echo, and 2.56 s without. It was 2.50 s before these fixes. The builds with the echo also lacked f925eb88.

## What the wait for a carrier costs

These are the waits of over 60 ms of a busy client of the other gateway, in three runs each.

| The primary dies | Before, at 4191a199 | Now |
|---|---|---|
| alone | 0.17 to 0.19 s | 0.19 to 0.21 s, and once 0.11 s more |
| with a gateway that has an idle connection | 0.17 to 0.19 s | 0.20 s, and its next request 0.29 s |
| with a busy gateway | 0.30 s | 0.31 s, and its next request 0.15 to 0.20 s |

So a plain crash doesn't pay it. The loss of a machine that is both a node and a gateway does, and lasts about 0.5 s in all.

## Three adjacent blocks

Redis confirmed a write whose batch had five blocks, and power was cut at once. The first three of those blocks were then overwritten on each disk.

| | Result |
|---|---|
| 0.4, with the gateways cut too | **The write was forgotten.** The service was `protected`, and no log had a warning |
| 0.4, with the gateways running | It held, and named `recover` |
| 0.3, with the gateways cut too | The write was kept |
| Written by 0.3, damaged, and opened by 0.4 | The write was kept |

The [fault model](../../docs/reference/fault-model.md#what-cant-be-told-from-health) has this case, but a double would end most of it. So [the parity](../decisions/disk-bytes.md) trades runs of damage, which the double mended, for fewer bytes and for scattered pairs, which it didn't. It has since [been mended](../bugs/run-of-damage.md).
