# Where a primary would get more, and when a difference is chance
Area: Operating and security

[A later check](../runs/second-check-of-moves.md) found that single trials scatter too much, and explains the waits of 33 to 50 s below.

- **Problem.** [Moves by waits](moving-by-waits.md) judged a backup's machine by its idle time, so [a starved primary stayed](../bugs/starved-primary-stays.md) beside machines that were only busy.
  And they took three readings for proof, so a host that withholds time in bursts moved sound primaries: about 100 handovers in 300 s among 40 services on eight separate machines.
- **Choice.** A short trial on both machines shows what a thread gets. A difference must exceed what the readings' own scatter explains. Each machine tells of its own pauses.
- **Result.** A starved primary leaves in about 0.5 s, and bursts move about a tenth as many. **The target of 0.5 s is missed on nearly full machines.**

## Figures

These took turns on 32 cores of an AMD EPYC, in builds without link-time optimization or a profile. Four nodes had two cores each, and eight services. They are the longest waits, in s.

| | 2f1c1fe4 | a1d7a5b6 |
|---|---|---|
| `bench uneven --impatient --rate 6000 --duration 6s`: `steal` 30% | 1.23, 1.23, 1.21 | 0.84, 1.25, 1.18 |
| `steal` 90% | 2.88, 2.87, 3.69 | 1.54, 1.52, 1.34 |
| `link` | out of time, 1.76, 1.31 | 1.92, 1.31, 2.32 |
| The worst p99 before those faults | 0.05 to 0.31 | **0.12 to 0.38** |
| Patient clients at 10,000/s, and a loss that grows from 35 to 60% in 50 s | out of time, 42, 49 | 45, 33, 50 |

The other three nodes probably can't carry the last row's load, but no control was run. Why p99 is higher before the faults is not known.

The rest are from test builds on a guest whose other cores compiled, and each is one run. "Before" is 4191a199, and "after" is a draft of this work. The waits are the longest, in ms, of `bench uneven --impatient`.

| | Before | After |
|---|---|---|
| Three nodes of two cores, six services at 6,000/s: `steal` 60% | 1,379, and both stayed | 296 |
| 90% | 7,037, and one stayed | 552 |
| Three nodes of one core, six at 2,000/s, which two cores barely carry: `steal` 60%, `freeze` 60% | not run | 296, 314 |
| `steal` 90%, `freeze` 90% | not run | 412, 1,329 |
| The same nodes at 1,000/s. All cores lose 30% to real-time loops, in bursts of 20 ms on average, for 60 s | 33 handovers, 2 failovers | 2 and 2 |
| The same for 300 s, on a1d7a5b6 | not run | 5 handovers, and 4 failovers in the first 0.1 s of bursts. **The target is none** |
| Twenty heavy writers and three light services on those nodes | not run | 2 handovers as the writers began, and none in the next 11 minutes |

In that last run two of the light services fell behind for good. A node of one core has no half to keep heavy programs to, and no move could help.

## How to tell what a thread would get

| Option | |
|---|---|
| Idle time | A machine with two runnable threads a core has none, just as one with twenty. Shorter rounds also use it up: nodes that could take another primary showed 0.12 to 0.2 of a core. It is still tried first. |
| Runnable threads, from `/proc/loadavg` | They are the whole host's, whatever their cores, priorities and groups. Not built. |
| The primary's own share, against a trial on the backup's machine | A thread that often sleeps gets far less than one that spins, so like machines would differ. Not built. |
| **A trial on both, at the same time** | The thread counts the gaps between its own looks at the clock, so it needs no counter to see steal, quotas or a freezer. |

Release 0.3's trials ran whenever a primary was short, and two that were 2.5 s apart were compared. These run only if no backup has idle cores, and ever more seldom while in vain.

## What each change gained

| Change | By itself |
|---|---|
| A margin of three standard deviations | In `detector/tests/fleet.rs`, with 20 services, 18 kinds of bursts and five minutes each, 32 moves were left in all. |
| Five | 5 moves, four of them at the first bursts, when no machine had a record, or back from those. The price is that a machine among unsteady ones is left only after about a second. |
| Less headroom once clients have waited 3 s | One needless move had left three primaries on two cores, and none could go back, since the emptied machine had under 1.5 times their use to spare. Simulated waits fell from 51 s to 1.6. The model's readings were mended at the same time. |
| A missed report counts as a wait | At 90% the primary got 0.02 of a core, and was told to leave after 1 s. Now that takes about 0.2 s. |
| A leaving primary is least nice | Not shown. Handovers at 90% took 30 to 110 ms before, or were overdue, and 20 to 120 after. |
| Heirs that were named in the last second count, and all trials are awaited | Both of a slow machine's primaries had gone to one node of one core: 2.4 to 3.4 s, and 0.4 after. A starved primary takes its own delays for its backups'. |
| Machines tell of their own pauses | Not shown in a cluster: both builds had two failovers. Before, both came at the first burst, which no record can foresee. It helps a machine that has paused before it had a busy primary. |

Three more rules answer runs on separate machines, and have only unit tests:

- Three primaries were deposed for their links while their hosts withheld their cores. Such a machine now counts as pressed.
- In a fleet of 1,000 nodes that was overloaded, over 100 primaries a second were deposed for lost heartbeats. There, loss must now last for a second.
- An election went to a machine that had lost two thirds of its cores, and cost 1.8 s. Such a machine now stands last. It still wins if its log is the longest.

## What went wrong

- Under bursts the new cluster test once waited 3.4 s. A process that hardly runs reports almost no use in most windows, which looked like a program that sleeps, so its calls for trials broke off. Crowding now counts for 0.4 s. Four runs after that had 0.3 to 2.1 s.
- After a handover, a daemon at 10% of a core did not learn of it for seconds. It took the old primary's silence for waiting clients, and booked room for it again. Word of a successor now ends that.
- **A wrong guess.** Sound nodes that got 0.01 of a core looked like a fault in the readings. Linux shares out time by session first, and the compilers' session had a high weight, though they ran at idle priority. The moves were right.
- Nodes learn of a drain or maintenance by watching their own two keys. The assignment could have carried it, but each change of that is a new generation for every service.
