# Three hundred machines
Area: Many machines

**In short.** The whole count of nodes and services, at a low rate.

- **The question.** On one machine, 300 daemons share 32 cores, one clock and no network, so a wait says nothing of the design. Do 300 real nodes with 2,400 services start, lose a rack of 40 and drain 20, with no wait over 3 s?
- **The smallest cluster for that.** The count is the question, so each server has only two cores, and the services are small and slow. Twelve more machines have the clients and their gateways.

## The first run

At e2ee374 without its profile. Each service was the threaded server with 16 MB, 64 connections and a bursty 30 requests a second. The servers were 60% busy, a third of that in the machines' own tunnels.

| | 20 nodes drained | 43 lost, with the controller and a member of etcd |
|---|---|---|
| Answers checked; wrong, reset or unanswered | 5.4 million; none | 6.8 million; none |
| Longest stall, s | 1.23 | 2.55 |
| The median service's | 0.07 | 0.15, and 0.27 of the 356 that lost their primary |
| Its p99 before, ms | 28 | 27 |
| Done after, s | 18 | 32 |
| Failovers from machines that lived | 112 | 263 |
| Cores withheld from a server, and from a clients' machine | 0.09, 0.52 | 0.10, 0.90 |

- **Machines that were short of cores dropped all of their primaries at once,** onto others that then did the same: 151 in the four seconds after the copies began.
- **The longest stall was such a move.** Both backups gave the primary up while one was still copying from it.
- **All but 24 services had three copies after 100 s.** Those waited another 45 s for one machine's slow copy of the system files, so the first load began late on some machines.

## What it showed of control

- **191 ordinary failovers and handovers were announced as `holding`,** since their reports came at different times. That event now waits 1.5 s.
- **Balance made 760 handovers in the minute after 356 failovers,** 266 of them while the repairs ran, and some to replicas that had just been copied. It counts primaries, and does not wait for repairs, because a node that has
  inherited many needs relief then. Since the third run, a working node below 60% of its cores waits.
- **A new service waited for a member that copies system files slowly,** though other nodes have room. Founding took any such copy for progress. It now leaves a member that is 20 s behind the others. Only a unit test of that choice has exercised this.
- **etcd logged about 9,700 calls of over 100 ms,** among them the read with which a front checks each caller for revocation. [Shared listings and compressed reports](thousand-nodes.md) came after this run.

**The next question.** Copies now begin after 2 s, all at once, primaries are shed one at a time, and etcd's listings are shared. None of that has met more than a few real nodes. The same machines and plan will show it.

## The second run

At 90a21db. It **failed:** the fleet fell into [a storm](../bugs/storm-of-copies.md) from which it had not recovered three minutes later, when we ended the run.

The drain took 19 s, with 105 failovers from machines that lived, and no wait passed 3 s meanwhile. One machine's slow copy of the system files had again made that load late.
So its last step, which reads all data back on all connections at once, met the next load's start. That overfilled the tunnels into the clients' machines.
Forty services then stalled for 1 to 108 s, and 1,310 connections were never answered. None of 5.5 million answers was wrong, and no client was reset. Hosts withheld 0.09 cores from a server, and 0.50 from a clients' machine.

The rack was lost 20 s into the storm. A minute later all services but one had three copies again. But five of its twelve loads could not begin and the others never ended, so it has no verdict on waits or answers.

Our first guess was that gateways without etcd were asking replicas for records over and over. We kept only the datagrams' sizes, so that is not excluded as a part of it.

**The next question.** Copies of packets and searches for routes are now bounded, and balance waits for repairs where cores are to spare. The storm needed 2,400 primaries behind real queues, which one machine doesn't have.
Do the drain and the lost rack keep to 3 s, and does the storm come back if some gateways are delayed by seconds on purpose? The count is the question, so the machines are the same.

## The third run

At 21977e7c, built without link-time optimization or a profile. The drain and the loss **held.** Slow gateways brought the storm back.

| | 20 nodes drained | 43 lost, with the controller and a member of etcd |
|---|---|---|
| Answers checked; wrong, reset or unanswered | 6.4 million; none | 8.1 million; none |
| Longest wait, s | 1.17 | 1.19 |
| The median service's longest stall | 0.05 | 0.08, and 0.21 of the 344 that lost their primary |
| Its p99 before, ms | 21 | 21 |
| Done after, s | 16 | 18 |
| Failovers from machines that lived | 74 | 152 |
| Cores withheld from a server, and from a clients' machine | 0.05, 0.33 | 0.05, 0.68 |

- **`apply` of the 2,400 services failed at first.** etcd took 29 s to write them, beside its machines' copies of their system files. The command gave up after two calls of 15 s, and all were discarded.
  A second try had all protected in 37 s. The command now keeps trying for 50 ms more for each service, which has no test.
- **Balance** made 48 handovers in the first 10 s after the loss, and 113 in the next five, as the repairs ended. The nodes of the drain were still being filled again when the rack was lost.
- **Slow gateways.** For 15 s, two had 3 s of delay, and one 5 Mb/s. A fourth had begun to jam by itself a few seconds earlier, for no known reason. [All twelve stayed jammed](../bugs/storm-of-copies.md#that-was-not-enough) until their loads had ended.
  We have the record of the first load to finish: its longest wait was 77 s, and none of 560,000 answers was wrong, reset or missing. Six loads had not finished two minutes after the fault. The gateways' counters were not read.

**The next question.** Do the sound gateways now stay out of a jam, and do the slow ones recover? On one machine a single gateway does, given room. The spread needs hundreds of services at each gateway, so the machines and the plan are the same, on the final build.

## The fourth run

At 28dbb621. The drain and the loss **held,** and the jam neither spread nor lasted.

| | 20 nodes drained | 43 lost, with a member of etcd | Three gateways slowed for 15 s |
|---|---|---|---|
| Answers checked; wrong, reset or unanswered | 6.4 million; none | 8.2 million; none | 6.8 million; none |
| Longest wait, s | 0.45 | 1.14 | 16.9, 20.1 and 20.9 behind them; 0.3 to 1.5 behind the others |
| The median service's longest stall | 0.06 | 0.09, and 0.22 of the 335 that lost their primary | 0.11 |
| Its p99 before, ms | 21 | 21 | 21 |
| Done after, s | 14 | 19 | |
| Failovers from machines that lived | 56 | 81 | 94 |
| Cores withheld from a server, and from a clients' machine | 0.09, 0.42 | 0.10, 0.65 | not recorded, 0.40 |

- **The loss was milder than the last.** The machines went over 2.8 s, since their scripts had no common start, and the controller was not among them. Of the 1,366 services that lost nothing, 811 kept within twice their p99.
- **The sound gateways** still had 30,000 to 50,000 datagrams a second during the jam. All twelve were back at 6,000 within 10 s of its end. The hosts were others than in the third run, where a fourth gateway had jammed too, so the mend's own share is inferred.
- **The start** took 105 s, at the first try. Founding started over 211 times; we did not record how many were for slow system files. The last 86 services took 27 s.
- **Open: failovers from machines that live.** There is about one a second in the whole fleet, on servers of two cores. They were not traced.
