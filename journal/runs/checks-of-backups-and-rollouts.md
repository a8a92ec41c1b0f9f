# An independent check of quick failovers, backups and rollouts
Area: Independent checks

**In short.** No loss or wrong answer; a restore that held its service for minutes, and a core that held a worker for seconds.

A model that wrote none of this code read the changes since 1fe0b506 that bear on safety, and attacked them on real daemons. **It found no lost update, wrong answer or reset.** It found one outage and one stall.

**Method.** Clients record each request, answer and packet, and [a judge that knows only TCP and the servers' protocol](promise-checks.md) reads the record.
The *twin* is a server that writes, moves, frees, protects and forks private, shared and file memory at its clients' word. They do the same on Linux, and compare a hash after each step.
Unless a row says otherwise, a run had four cores of its own, 60 to 90% busy. The scripts are not part of the project.

## Findings

| Finding | Afterwards |
|---|---|
| `restore --accept-loss` of one service never uploaded if the successor's first node had no old replica. Clients waited until it was killed, after 120 and 180 s. In a large fleet nearly every such restore would have done so. | Mended in d9bb953c. |
| A crashed worker ended only once [250 MB of its core](../decisions/core-dumps.md) were written, which took 3.7 and 5.8 s. | Mended in 2021e6fb. The same seed then waited 1.5 s at most. |
| An interrupted `dump` left part of the process's memory in a hidden file, and a restore that was called off said that its service was removed. | Mended in d9bb953c. |
| For a moment after a firewall is added to a gateway, AF_XDP still goes round it. A reproducer that cuts a gateway off in that way could not set itself up in two runs of four. Cut off at the nodes, it passed. | Shortened in d53397cd. It then passed three times of three. |

## The changes

*Short faults* are drawn from these: pauses of 20 to 300 ms, crashes, a primary that fails with a gateway, zombies, one-way cuts, 10 to 40% loss, a stopped program, killed or stopped warm processes, a pause in a handover, and an old disk.

| Build | Attack and seed | Rounds | Answers | Longest wait |
|---|---|---|---|---|
| e2ee374b | Short faults, three gateways, 9001 | 20 | 126,000 | 1.7 s |
| e2ee374b | Twins of 64 and 32 bits, with crashing children and power cuts, on shared cores, 9001 | 21 | 23,000 | 1.8 s |
| e2ee374b | Five replicas: two faults at once, minorities and zombies, 9005 | 17 | 84,000 | 1.0 s |
| e2ee374b | The lost rack, at full size on eight cores, 9003. It is that scenario's first clean verdict | 1 | 367,000 | 1.0 s |
| e2ee374b | An upgrade from 7ba0775 under 3,000 requests a second, and then three faults, 9004 | 1 | 193,000 | 6.5 s after a pause of 12 s |
| 7e25774f | Twins, 9007 | 23 | 30,000 | 1.4 s |
| 1432000b | Stand-ins: a node returns after 2 to 5 s with its own, an old or no disk, as a second is paused, 9009 | 9 | 60,000 | 0.2 s outside that pause |
| 11bc45e8 | Short faults, three gateways of three threads, 9012 | 22 | 129,000 | 2.5 s |
| 75286ec6 | A twin of 500 MB, mostly under power cuts, 9013 | 22 | 13,000 | 3.2 s after a power cut |
| 60b6a5fe | Checks every 200 ms that restart, through six faults, two holds, and slow and full disks, 9015 | 12 | 92,000 | 1.4 s |
| 523e8014 | Three twins, now that the image is patched late, 9016 | 34 | 34,000 | 3.3 s after a power cut |
| 523e8014 | Crashes, at half size, 9018 | 4 | 201,000 | 0.5 s |
| 471bac55 | A twin of 500 MB, 9020 | 12 | 8,000 | 1.1 s |
| 471bac55 | Gateways that lose up to 40%, stutter or die, 9021 | 12 | 91,000 | 1.4 s |
| Just before e8d4f2be, with its bound on copies | The same, with a test build on shared cores | 12 | 96,000 | 1.7 s |
| The same | A starved gateway, at 20 MB on shared cores, 73519 | 1 | 105,000 | 2.7 s |
| c7c6d139 | Twins, on shared cores, 73519 | 13 | 11,000 | 2.7 s |

The upgrade's wait is [the clients' back-off](../bugs/client-back-off.md): the connection that we traced sent nothing again until 4.3 s after the service was back.
No sound program was restarted or shown as unhealthy. A stopped one was restarted just once, twice over, though its machine rebooted meanwhile.

**Two verdicts that we put down to the check itself.** Five replicas with seed 9002 ran at idle priority beside a load average of 170. Clients waited for minutes, and old ACKs came over 2 s late, from a primary that had not changed.
With seed 9016, two processes seemed left by `dev down`. The judge knows a cluster by its namespaces' numbers, which another cluster may get at once. They had gone when we looked, so that is not proved.

## Interrupted commands

Each was killed, interrupted, stopped for up to 7 s or left alone, while its primary, a backup, a gateway, etcd or all control daemons lost power. A client counted throughout.

| Command and seeds | Times | What was demanded, and held |
|---|---|---|
| `backup --keep`, 9008 and 9010 | 7 | Each backup that was listed at the end restored to a count from within its command. |
| `restore --accept-loss`, 9010 | 9 | The count went on, on the same connection, or went back just once, to the backup's. An interrupted one held clients for up to 8 s. |
| The same beside a drain, `recover`, a power cut of all or a wiped etcd, 9011 | 8 | The same. |
| `restore` with a file cut, emptied, swapped or deleted | 18 | It was refused, and no service changed. |
| `dump`, 9008 and 9010 | 4 | The file was whole or absent. |
| `apply`, run again afterwards, 9017 | 10 | A good change started each service exactly once. A bad one reached only the canary, in three runs each. |

At 90a21dbb, `restore` also brought back a stopped service, an exited one and one with five replicas, and replaced one whose disks were all wiped, and one with two dead nodes.

**Not tried:** `backup --every` through faults, a restore beside an etcd that is restored, an interrupted rollout of a program that hangs, and journald.

## The standard scenarios

| Build and seeds | Conditions | Result |
|---|---|---|
| 471bac55, 90421 and 90422 | Eight cores of their own, and the real disk. The 15 small scenarios, and five of the 12 at full size | 18 held. Clients waited 6.9 s after a time with no gateway, and 5.1 s after a power cut at 1 GB. |
| c7c6d139, 73519 | At idle priority, beside the whole test suite. The 15 small ones, and crashes at 50 MB | 13 held. The time with no gateway cost 7.0 s. Two more waited 4.6 and 3.4 s from their first second, before any fault. In the one that we traced, requests were acknowledged and not answered, as when the program gets no core. |

Neither had a reset, a loss or a wrong answer. **No whole run was made, and none at 2 GB.** The machine's disk filled up during a first try at the full-sized ones, which then had no verdict.

## The simulator

It ran 206,100 fresh seeds from 4,108,000,000 on, over thirteen builds: about 29,400 of each mix. A fifth each had five replicas, a changing number, or troubled files. 43,500 were at 471bac55, and 3,600 had the bound on copies.

One failed, with a stall: seed 4108037216 of `recoveries`, which replays at e2ee374b. A gateway was cut off through a recovery, and kept a new connection's request for the old service, which must not reach the successor.
The client had [backed off](../bugs/client-back-off.md), and sent it again 3.1 s after the network healed.
