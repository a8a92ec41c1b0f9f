# Three hundred machines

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
- **Open: balance made 760 handovers in the minute after 356 failovers,** 266 of them while the repairs ran, and some to replicas that had just been copied. It counts primaries, and does not wait for repairs, because a node that has
  inherited many needs relief then. To wait unless the node is hot was not tried.
- **Open: a new service waits for a member that copies system files slowly,** though other nodes have room. Founding takes any such copy for progress.
- **etcd logged about 9,700 calls of over 100 ms,** among them the read with which a front checks each caller for revocation. [Shared listings and compressed reports](thousand-nodes.md) came after this run.

**The next question.** Copies now begin after 2 s, all at once, primaries are shed one at a time, and etcd's listings are shared. None of that has met more than a few real nodes. The same machines and plan will show it.

## The second run

At 90a21db. It **failed:** the fleet fell into [a storm](bug-storm-of-copies.md) from which it had not recovered three minutes later, when we ended the run.

The drain took 19 s, with 105 failovers from machines that lived, and no wait passed 3 s meanwhile. One machine's slow copy of the system files had again made that load late.
So its last step, which reads all data back on all connections at once, met the next load's start. That overfilled the tunnels into the clients' machines.
Forty services then stalled for 1 to 108 s, and 1,310 connections were never answered. None of 5.5 million answers was wrong, and no client was reset. Hosts withheld 0.09 cores from a server, and 0.50 from a clients' machine.

The rack was lost 20 s into the storm. A minute later all services but one had three copies again. But five of its twelve loads could not begin and the others never ended, so it has no verdict on waits or answers.

Our first guess was that gateways without etcd were asking replicas for records over and over. We kept only the datagrams' sizes, so that is not excluded as a part of it.
