# A fleet that is only busy
Area: Sharing machines

- **Problem.** In a fleet short of CPU, slowness passed for death, and each failover added load.
- **Choice.** Run heartbeats in real time, and lengthen every patience under overload.
- **Result.** A busy fleet stays calm, up to a point: at twice the full run's load for each core it still collapsed, with no wrong answer.

With 300 nodes on 32 cores, a lost rack set off 3,150 failovers where the faults explain some 600, and each one added load.
A fifth of that fleet on six cores showed it in small: over one run, 3,188 suspicions and 188 failovers, where 56 primaries were killed.

Five things fed themselves. Each now grows calmer under overload, and a dead machine is still suspected within 1.5 s.

- **Heartbeats waited for a core.** Nice -20 counts only within a control group or session. And the heart took each replica's lock, which its
  keeper held while it woke the replica, and so lost its core. The heart now runs in real time and waits for no lock to beat. The kernel
  notes when a beat arrives, so a late reader doesn't take it for a slow link.
- **Patience was fixed.** It is now three times the longest silence of the last 10 s that ended by itself, from 200 ms up to 1 s: for that
  node, or for all once two have stumbled. This covers what priority can't, such as a virtual machine whose host is busy. With these two
  changes the small fleet's kill changed 72 primaries, handovers for balance included, where it had changed 117.
- **A starved process was taken for a stuck one,** reported after 1.5 s and killed after 30. One run restarted 4,556 replicas so. When two
  replicas of a node are slow to answer, the node is *overloaded*, and both limits are four times as long.
- **Backups deposed a primary that was slow to answer a gateway.** On an overloaded node they too wait four times as long. So a primary on the
  only busy machine is still replaced within the promised stall, and one in a busy fleet is left alone: nobody would do better.
- **Gateways asked every late primary, and its backups, ten times a second.** For a service with one request a second that is ten times its usual
  work, so once answers took 100 ms they stayed late. Questions are now a millisecond further apart for each service that is late, up to 400 ms.
  Failover doesn't wait for them, since a new primary announces itself.

With the gateways unchanged, and overload judged only by answers that did come, a full-size run never came back from its kill: 7,000 threads waited for a core for four minutes, and the longest stall was
146 s. Memory had run out too (`scale.md`), so the shares are not known. The next run was overloaded from its start, on a host that withheld
some of its cores. It had 10,000 threads waiting at times, recovered each time within 10 s, and restarted no replica.

**Its limit.** All this is patience, and patience runs out. With 1,300 services on eight cores, twice the full run's services for each core, all eight runs collapsed: stalls of
48 s to six minutes, and thousands of changes of primary. No answer was wrong, and nothing was reset.

**Wrong guesses.** I thought that the daemon's `fork` held up the heart; it uses `posix_spawn`. And I thought that a scheduling group for each node cost more
than it gave. Without them the small fleet's longest stall was 1,217 ms, against 465, in one run each.
