# The simulator runs the real TCP, queue, primary and `reconcile`
Area: Testing

## The problem

Of 122 commits to the cluster and the command between releases 0.2 and 0.3, 84 touched nothing that the simulator ran. Its service and clients spoke a toy protocol and never aborted.
It had a loop of its own in place of the primary's, and a rule of its own in place of `reconcile`. Two fixes to the order of input had bred bugs that no seed could meet.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| The clients' TCP | Our stack as it is, or with Linux's timer for repeats | Linux's timer. Ours tries eight times before it backs off, and would hide a gateway that fails to replay. |
| A packet's epoch, for the oracle | A trailer; unused fields of TCP, as before; the IP header | The IP header's id and hop limit. Gateways know a bare reset by its length, and real TCP uses its window. |
| What an epoch holds | The whole stack, or the records that changed | The changes. A promotion rebuilds the image from them, and so tests `Stack::load`. |
| `reconcile` in the old mixes | Free, or with every node cordoned | Cordoned. Free, it replaces a machine after 8 s, and the scripts that keep one off would test less. The new mix `repairs` lets it loose. |
| Clients that abort | In every mix, or in one | In one, `old-bytes`, which ends with a usual storm. The old mixes keep their load. |
| When the order is judged | When the program reads, or when a client can learn of it | The second. An epoch that is never committed harms nobody. |

The guarantee, as the oracle has it: X was aborted before Y was sent, by whichever client. Then X may be carried out after Y only if Y reached a gateway within 0.1 s of X's last copy, plus what the network delayed X more than Y.
A client that aborts keeps a pool of connections. Without that it can't write again while both gateways are frozen.

## What it found in the new queue

| Find | How often | Mended by |
|---|---|---|
| **A confirmed write was undone,** by up to 1.4 s. A gateway froze between stamping a packet and sending it, and that was the first that a new primary heard of it. So it looked prompt. | 4 of 500 seeds | A session's first messages count as held. |
| **Last requests were lost** to a fault of a node. In a replay, a repeat of old bytes pulled its connection's newer requests to the front, and they overtook everyone else's. | about 30 of 500 seeds, far gateways aside | Each request goes by its own date. |
| **Steps still bred steps** beside a far gateway, three rounds in a row, since each new replay renewed their time. | 1 of 800 seeds | Steps get an eighth of any longer time. |
| **An aborted request followed a newer one,** by 0.28 s. A gateway dates the bytes before a reset one look later, and that just missed the window in which it puts a freeze's doubt on them. So the newer request counted as old. | 1 of 3,200 seeds | The window is as long as the shortest freeze. Test: `seeds::a_frozen_gateways_aborted_request_*`. |
| **A last request is lost** in a failover of under 1 s, if its gateway is 10 ms further away and its lease has run out. Input goes on 3 ms after the others have answered. Seed 5002036 of `old-bytes`. | 1 of 3,200 seeds | [A watermark](../bugs/lost-last-requests.md), later. |
| **After a primary has stood still, all input is up to 1.3 s late** while probes are out. The time that messages lay in its own socket counts as their gateway's lag. Impatient clients waited over 3 s. Seeds 5002432 and 5002783. | 2 of 3,200 seeds | Of a burst after a silence, only the quickest message counts. |
| The bounds on a gateway's clock allowed 0.1% of drift, and the fault model 2%. | 66 failing seeds of 500, against 50 with no drift | A packet's age allows 2%. The order is promised for 0.1%, and the mix draws that. |

Those 3,200 were fresh seeds, from 5000000, run before the last two of these fixes. The other 3,196 passed.

## Fresh seeds

The aim was 100,000 seeds of `old-bytes`, and it was missed. A seed takes 0.2 s of CPU in the profile `simulation`, without LTO or a guiding profile, and the machine was overloaded by other work.

| Code | Seeds of `old-bytes` | Aborted requests out of order | Stalls over 3 s | Last requests lost |
|---|---|---|---|---|
| 779811e8 with "Take no standstill of the primary for a gateway's lag" | 3,500, from 6000000 | 0 | 4 | 1 |
| That with "Take no standstill of a far gateway for the lag of its path", as in 2b7a0cf7 | 21,500, in six ranges between 6100000 and 7000000 | 0 | [2, open](../bugs/rare-holds.md) | [10, open](../bugs/lost-last-requests.md) |

**A standstill feigned a lag again.** A gateway 80 ms away woke with messages that it had stamped before it froze. Its next one came after their burst had ended, so it seemed seconds late, and all input waited 1.3 s while probes were out.
Now the next message counts with the burst, and so does a session's first. All four seeds then passed. One of them had a real queue, and was not traced to the end. A minimum over every 50 ms would be simpler, but would hide a path on which only some messages are late. It was not tried.

Each of the nine other mixes ran 1,000 seeds from 7000000, on f70f624b with the first of those two fixes. No answer was wrong, and no client stalled.
Two failed with "a keep-alive acknowledged something new": 7000421 of `old-disks` and 7000322 of `recoveries`. In both, a client drew the port of its former connection again after a recovery, and the gateway then sent the former connection its keep-alive.
The check keeps one acknowledged number for each address, which the new handshake had replaced. So by their traces these are false alarms. The check is unchanged, and `make simulate` will stop at such seeds.

## Planted bugs

| Bug | The fix that it takes out | Seeds that caught it |
|---|---|---|
| `FrozenInputCountsAsEarly` | A frozen gateway's packet moves the horizon by its latest date | 68 of 300 |
| `BelieveOvertakenAnswer` | Only an answer that nothing has overtaken counts, and input waits for it | 4 of 300 |
| `StepsBreedSteps` | Repeats are no backlog, and steps are rationed | 2 of 400 |

The third showed only with a crowd of ten impatient clients. With two, none of 300 seeds caught it.

## Wrong guesses, and what is not checked

- **A program that reads in the worst order** failed 38 of 300 seeds at first. Most had a fault of a gateway, which steps don't cover. One had a reset that came by one gateway just after the newer request by the other.
  Linux does the same, so such a program now runs only in episodes whose replay is complete.
- **Beside a gateway that is 80 ms away, last requests are lost** to a fault of a node, in about one such seed in seven. Nobody can tell which of two requests came first within a round trip, and the other one wins.
  Clients with a timeout of 0.36 s also go on timing out there for 1.4 s, while input waits for the answers to probes. Only the order and the stall of 3 s are checked in those seeds.
- **A process that took one turn for each message after a pause** let relayed packets overtake direct ones. The real one reads its peers and its socket in one turn, and now so does this.
- **A replaced gateway opened its predecessor's messages,** and from then on reported a serial that the primary had not reached. No round trip could be measured, and a client starved. The real tunnel prevents that.
- **Pinned seeds.** Every seed plays another run now. Those of mended bugs still pass, which shows little.

## The cost

A seed of the usual mix took 82 ms before, 97 ms with real TCP, and 153 ms with the real primary too: a debug build on a loaded machine, one run each. The profile is flat, with no function over 7%.
