# 300 nodes and 2,400 services

**Problem.** The control plane had been run at this size with idle `sleep` services only. `understudy bench scale` adds real heaps, a checked
connection to every service, and faults. The results are in `docs/capacity.md`; this is what stood in the way.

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
- Heartbeats were 29% of the CPU under light load, most of it in waking for each datagram. The socket was then read at most every 20 ms, and the figures in
  `docs/capacity.md` are from that build. It is 4 ms now: a beat that is 10 ms late counts against its sender, and idle primaries were seen to be
  deposed with no fault. That this was the cause is likely, and not proven.
- The benchmark's own observer asked 300 nodes every second. It now asks every two.

**The second run failed in `apply`.** With that lock gone, nothing paced 2,400 starts, and etcd, which had the same share of the machine as one node, lost its leases.
Only 177 of 3,822 starts and promotions took over a second, though. A local cluster now runs etcd, control and gateways at a higher priority, in place of the machines of
their own that they would have, and the benchmark starts 200 services at a time. Its busiest service went from 400 requests a second to 100.

**The third run got further, and is still a miss.** `apply` took 67 s, and the calm fleet 64% of the machine: replicas 27%, heartbeats 16%, etcd 4%. A paused rack and 20 drains passed. After
the kill up to 9,700 threads waited for a core, and overload fed itself: over the run, replicas were suspected 56,000 times and about 3,150 primaries were replaced without a handover, where the faults explain
some 600. All were protected after 147 s. The run reached its time limit before the clients' report. **Open:** nothing damps failovers when the cause is overload, and each one adds load. The next thing to try is for a
node that suspects many machines at once to grow more patient.

**The same fleet on 40 machines** (160 cores) had no such trouble, with the 400.

**Not done.**
- A lone request wakes threads over 30 times: the program's calls, three disk threads, and a lease round for the client's bare ACK. That is why one request a second costs 3 ms.
- Gateways make one system call for each packet and datagram. Batching was not tried: small packets already share datagrams, and throughput grows with more gateways.
- A few seconds after etcd's paused leader woke, `status` showed 2,089 services as not protected for one reading. Nothing moved, and no client noticed. The likely cause is that it revoked leases.
- The first 4 MiB of a copy are outside the rebuild budget, so with 4 MB heaps only the controller's four copies for each node limit the traffic.

**A flaw in one test.** On the 40 machines the rack was paused first and killed 30 s after it woke, before it had been given primaries again. So that kill lost only backups. In the
benchmark a killed rack gets its share back before anything else happens, and each phase shows how many primaries changed.
