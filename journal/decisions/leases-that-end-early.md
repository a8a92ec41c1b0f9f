# A lease ends when its holder shows the new term
Area: Failover

**In short.** Appends and votes name the holders.

**The problem.** After an election a new primary waited out every old lease, since votes said only how long any might run. A failover so cost 0.3 s even when the loss of the primary was known at once, and quicker detection gained nothing.

**What was built.** Appends and votes name the holders, and a new primary takes all that any of its votes name. It probes them, as after a handover, and each lease ends with its holder's first message in the new term (`replica/src/fence.rs`).
A voter that has restarted names nobody, and forces the whole wait.

| Option | Result |
|---|---|
| Take all enrolled gateways for holders | No change to messages. But one dead gateway brings the whole wait back, and a lost rack usually has one. A gateway that has just been dropped would be missed. |
| A bit for each gateway, by its place in the membership | Eight bytes, but voters whose logs differ would read it differently. |
| **Names, with a span each** | Chosen. About a dozen bytes for each holder in each append. Beyond 16 holders an append gives one span for the rest, which is waited out. A handover still names all. |

**The gateway's part** was already there. One thread checks a service's packets and writes them before it sends anything to replicas, and a new term empties its queue. A way of writing that finishes later, such as a ring, must finish the old term's frames before the new term is shown.

**The model** `fence` has the names, and voters that restart with their votes. It fails if a candidate takes only its own holders, if a gateway shows a term too soon, or if such a voter names nobody and forces no wait.

**Gain by itself.** In the simulator, from the loss of a primary's process to the next term's first release: under 150 ms in every setup, where the wait for leases alone is 300 (`scripts::leases`). It is the same beside a dead gateway that holds no lease. A paused holder is waited out.
With early pre-votes kept for 250 ms, the stall of a lone fault in 600 seeds, as the median and the longest in ms:

| The primary | Before | After |
|---|---|---|
| is killed | 262, 307 | 10, 101 |
| loses its program | 261, 303 | 10, 106 |
| loses power | 253, 300 | 175, 266 |
| is paused | 237, 322 | 178, 325 |

The last two are now mostly detection.

## A dead gateway and the replay

A new primary also waits for all listed gateways' replay, and so waited 50 ms or more beside a dead one.

| Option | Result |
|---|---|
| Nodes probe gateways, and tell replicas which are silent | Idle traffic of nodes times gateways, and no help when a rack takes both at once. Not built. |
| A shorter wait | It would let [a stop overtake the replay](../bugs/stop-before-the-replay.md). |
| **Let input go on, and only operators wait** | Chosen, for a primary whose last epoch is under 1 s old. No packet of so short a hold is stale, however late it comes. |

Input goes on once the fence has passed, and every gateway that has spoken has replayed, and 3 ms more. A live gateway that had no lease and is slower than that loses only its requests' place before other connections' (`replica-process/src/intake.rs`).
In three handovers of Redis each, the longest wait was 17, 36 and 34 ms with both gateways, and 30, 27 and 34 with the standby dead.
A dead gateway that did have a lease is still waited out. With [blocks](blocks.md) a service has only one such.

## Early pre-votes

The second backup often gets a pre-vote a moment before its own detector speaks, and dropped it, so the candidate tried again 20 to 40 ms later. It now answers once it has doubts too, within 40 ms. That gain was not measured by itself.

We first kept them for 250 ms. That also keeps those of a backup that has been cut off for long, which then always stands first.
Of 1,500 reboots beside two disks with syncs of 2.5 to 4 s, 105 ended in [the endless election](../bugs/endless-election.md), and 80 with none kept. And the campaign's test for a stale promotion no longer caught its deliberate bug in 15 rounds.
