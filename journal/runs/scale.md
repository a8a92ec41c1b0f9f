# 300 nodes and 2,400 services
Area: Many machines

- **Problem.** The first run of 300 nodes and 2,400 real services collapsed.
- **Choice.** Cut what an idle replica costs in memory, disk and wake-ups.
- **Result.** The fleet runs on one machine: [the figures](#the-figures).

The control plane had been run at this size with idle `sleep` services only. `understudy bench scale` adds real heaps, a checked
connection to every service, and faults. The results are at the end; this is what stood in the way.

**Room.** A replica of a 4 MB service took 4.3 MB for its image, 4-11 MB of heap and 10.6 MB of disk. For 7,200 that is about 150 GB on a machine
with 128, with the disks in memory. Both extras were left over from the program's start.
- The log kept its two spare segments, sized for that burst. A log with under five batches a second now gives them back at a checkpoint. Busy logs keep theirs,
  since a flush into a prepared segment is faster. The fleet's files then took 41 GB, or 5.7 MB a replica.
- glibc keeps freed memory, and can't trim the top of a thread's arena. Replicas now use one arena, and trim it when quiet. A fixed `mmap` threshold would
  have done too, but costs a busy service page faults in every epoch. A replica then took about 9 MB with its image.

**The first full run collapsed,** on 32 AMD cores. The idle fleet used 45% of the machine, 4,470 requests a second used the rest, and the loss of a rack was
never made good. 510 starts and promotions took over a second, and 169 replicas were killed for not answering. Three things were changed at once, so their shares are not known:
- Each sandbox made a network namespace, which takes host-wide locks. A node now makes one empty namespace, which its sandboxes join. The filter still forbids them every socket call.
  The wait for a new stub also polled every 20 µs, and now backs off.
- Heartbeats were 29% of the CPU under light load, most of it in waking for each datagram. The socket was then read at most every 20 ms.
  Then it was 4 ms: a beat that is 10 ms late counts against its sender, and idle primaries were seen to be
  deposed with no fault. That this was the cause is likely, and not proven.
- The benchmark's own observer asked 300 nodes every second. It now asks every two.

**The second run failed in `apply`.** With that lock gone, nothing paced 2,400 starts, and etcd, which had the same share of the machine as one node, lost its leases.
Only 177 of 3,822 starts and promotions took over a second, though. A local cluster now runs etcd, control and gateways at a higher priority, in place of the machines of
their own that they would have, and the benchmark starts 200 services at a time. Its busiest service went from 400 requests a second to 100.

**The third run got further, and is still a miss.** `apply` took 67 s, and the calm fleet 64% of the machine: replicas 27%, heartbeats 16%, etcd 4%. A paused rack and 20 drains passed. After
the kill up to 9,700 threads waited for a core, and overload fed itself: over the run, replicas were suspected 56,000 times and about 3,150 primaries were replaced without a handover, where the faults explain
some 600. All were protected after 147 s. The run reached its time limit before the clients' report. What damps that now is in `overload.md`.

**The same fleet on 40 machines** (160 cores) had no such trouble, with the 400: a paused rack stalled clients for 302 ms at most.

**The fourth run ran out of memory,** and half of its CPU went on the lab's own network: the bridge copied each heartbeat for a dead node, and each ARP request, to 300 ports.
Machines now know their neighbours, and nodes get no floods. A small checkpoint no longer keeps a spare, which would have grown to 31 GB.

**The fifth was at 95% of the machine when calm.** The profile was flat: a quiet service costs what its wake-ups cost, with cold caches. So they were counted, and cut.
- A quiet primary on a full node beats and is pinged as seldom as a backup. It is then suspected after 680 ms, where a busy one still takes 200. Slowing every beat
  would have been simpler, and would have cost the services that matter.
- Heartbeats are read once a tick.
- A backup hears of a commit with the next epoch, or after 1.2 s. A link with little on its way sets no timer until it could be stuck.
- Free memory is given back ever more seldom, and a quiet primary's drafts with it.

An idle node went from 2.6% of a core and 58 kB/s to 1.4-1.9% and 22-29 kB/s, and the calm fleet left about half of the machine idle.

**The sixth finished, with stalls of 14 to 29 s** that I had caused. Gateways put off their questions by up to 800 ms, but a primary gives a gateway 500 ms to let output out, and then
sends it through another, which was late too. Held output is now always asked about, and the limit is 400 ms. With 1,500 services that took the rack's return from 33 s to 1.5 s.

**The seventh and eighth kept the promise through the kill, the pause and the drains, and broke it when the rack restarted** (19 and 23 s). The new gateway's core was full and 12 MB waited in its socket, for about that long.
Its work must have been handshakes, though it was not profiled. My first guess was its own repeated openings, and backing those off changed nothing. Next I had it
greet 250 services a second before it reports itself healthy. That could be tried only with 480 services on eight cores, where the trouble doesn't show: the longest stalls of four runs were
0.2, 0.4, 0.9 and 4.1 s with it, and 0.2, 0.2, 0.3 and 0.6 s without. So it was left out. [Tickets](../decisions/tickets.md) have since done away with those handshakes, and the same restart took 1.7 to 2.2 s.

**Rebuilds took the small services first,** so a 2 GB copy began 11 s late and finished 50 s after the rest. The largest now go first.

**Three runs of the second design** are in [the figures](#the-figures). In two of them one service of the 2,400 stalled for too long, and **the cause is not known:** for 6.8 s while the rack was paused,
and for 4.5 s during or just after the drains. The second had one request a second, and none of its replicas logged anything from a second before the stall until a second after. Fourteen pauses of a rack among 192 services showed nothing like it. With 320 services on five cores
that compilers also used, 15 drains and 14 pauses stalled at least nine of the busiest for 3 to 8.6 s. Those that were looked at had replicas that were plainly starved, and logged as busy.
`status` took over a second during the drains because some service was always in a handover, which made it look at the whole fleet again. It now looks again only at those services, and still took 1.2 s.

**Not done.**
- A lone request still has its primary scheduled about 15 times, and each backup four.
- A gateway answers every repeat of an opening that waited in its queue, and does handshakes on its forwarding thread.
- Gateways make one system call for each packet and datagram. Batching was not tried: small packets already share datagrams, and throughput grows with more gateways.
- The first 4 MiB of a copy are outside the rebuild budget, so with 4 MB heaps only the controller's four copies for each node limit the traffic.

**A flaw in one test.** On the 40 machines the rack was paused first and killed 30 s after it woke, before it had been given primaries again. So that kill lost only backups. In the
benchmark a killed rack gets its share back before anything else happens, and each phase shows how many primaries changed.

## The figures

`understudy bench scale --events kill,pause,drain`, on 32 AMD cores, with the nodes' disks in memory: about 118 GB in all. There are 2,400 services of 4 MB and
2,782 requests a second, 100 to the busiest and at least one to each. The rack that is struck has 38 nodes, a gateway and etcd's leader.
These are three runs, of three successive builds. They checked 2.2 million answers, with no wrong one and no reset. The second paused a rack four times.

| | longest stall, s | all protected again, s | slowest `status`, s |
|---|---|---|---|
| the rack is killed | 0.9, 1.9, 1.0 | 40, 42, 43 | 3.7, 4.1, 3.9, while etcd elects |
| it restarts, and gets its share back | 1.9, 2.2, 1.7 | even after 79, 91, 80 | 1.0, 0.9, 0.9 |
| it is paused for 10 s | **6.8**, 1.0, 1.8 | within 3 of waking | 3.8, 3.9, 3.8, while etcd elects |
| 20 nodes are drained at once | 0.4, 0.6, **4.5** | drained in 16, 18, 18 | **1.1, 1.7, 1.2** |

**Two of the three runs broke the promise of 3 s,** each for one service, and the cause is not known.

`status` of the fleet at rest takes 0.12-0.15 s. `apply` takes 97-109 s, filling the heaps, and failed no service over in the two runs that counted.
An idle node with 24 replicas takes 1.2-1.4% of a core and receives 24-27 kB/s.

In the first design, a machine that was far too small didn't recover. With 1,300 services on eight cores, twice this density, clients stalled for minutes and thousands of primaries changed.
