# Fewer syncs in a row after a restart
Area: Failover

**In short.** Six became four, and the simulator counts them.

**The problem.** Tests of restarts and power cuts used half of their 3 s on a quiet machine, and failed when the disk was busy. The simulator never noticed, because its syncs took 5 ms at most.
Its new mix `slow-syncs` gives every disk syncs of 100 to 400 ms, and counts the longest run of syncs between a restart and the first answer in which each began after the last had ended. That was six:

1. The store syncs its log as it opens.
2. The candidate saves its own vote.
3. The voters save theirs.
4. The term's first entry.
5. The epoch that is cut at once after the restore.
6. The epoch with the requests that the gateways replay a millisecond later.

Sometimes there was a seventh, since a replica wrote its evidence again at its start, or on hearing of a longer log.

**The changes.**

| | Saves |
|---|---|
| A candidate asks for votes while it saves its own (`Local::canvass`). The vote goes into the marker first, and no entry of the term leaves before the disk has it. | 2 and 3 overlap |
| A term's first epoch waits an eighth of the last sync's time, and 50 ms at most. | 5 and 6 are one |
| What the store has loaded counts as saved. Word of a commit gets a sync of its own only if no log in sight has that commit. | the seventh |

The changes were measured together, on 1,000 seeds (`cargo run -p simulator -- --mix slow-syncs`). The last column above is from reading the code.

| | Syncs before (p50, most) | after | Stall before (p99, ms) | after |
|---|---|---|---|---|
| power cut | 6, 7 | 4, 4 | 2,376 | 2,009 |
| one process killed beside a lost machine | 6, 33 | 4, 4 | 2,392 | 1,737 |
| both killed beside a lost machine | 6, 7 | 4, 4 | 2,378 | 2,018 |
| a reboot beside a lost machine | 6, 29 | 4, 4 | 2,769 | 2,674 |
| all three processes killed | 6, 9 | 5, 6 | 2,546 | 2,464 |

Five seeds failed before, and none after. A reboot beside a lost machine gains little time, since its votes were already hidden behind the wait for old leases.
On real daemons the second change helps only while a restore takes less than that wait.

**Not done, and why.**

- *Asking early in every election.* A candidate whose disk hangs would spend the others' votes for 1.2 s. So it asks early only in a rally, or when there is no majority without it.
- *Votes in the marker alone.* That saves another sync. But a term could then be on one disk only, and be used again after that disk was rolled back.
- *A primary that takes no epoch at first.* The budget pauses a program whose epoch is due and refused, so the replayed requests would not have been carried out.

**Found on the way.** The new timing made `a_service_whose_only_gateway_dies_*` fail. A message that a gateway had sent before it was forgotten enrolled it again, and the next rally waited for it.
A gateway that etcd calls forgotten is no longer enrolled for being heard.

**Cost.** A failover waits up to 50 ms longer on a slow disk, and a quarter of a millisecond on one that syncs in 2 ms.

**An independent check by a model** read that the store syncs its last segment before a new process counts it, and cut the power of one to three of a service's machines 30 times, 0 to 3 s apart. All 1,985 answers on one connection were right, and the longest wait was 2.8 s. It did not try slow disks.
