# The stalls of over 3 s that the first release was known to have
Area: Measurements

**In short.** They were listed as limits of the promise, and are bugs.

None gave a wrong answer. [That release's last check](../bugs/failures-second-design.md#the-third-check) met one in 12 of 338 rounds with small services, and in 43 of 96 with 200 MB
at the bursty 4,000 requests a second. They were listed beside the promise, as if they were its limits. They are bugs, and what is left of them is among the [known issues](../../docs/reference/known-issues.md).

- A client's own TCP had backed off, after a time with no gateway (`gateway-loss`): 3.3 s, in 1 of 73 rounds of the [last campaign](../decisions/campaign.md).
- A busy service with 200 ms between its nodes, on a path that also [loses one packet in twenty](../bugs/long-lossy-path.md).
- A service whose only remaining backup is 200 ms away, and [has just begun a copy](../bugs/far-backup-that-copies.md): 3.1 to 3.5 s, in 3 runs of 11, before that copy was made quicker.
- The end of a connection that a slow forked child holds open: up to 26 s with Redis saving 200 MB, and 30 s on a crowded machine. It needs no fault.
- Redis saving 200 MB under the reference load, after a failover: 3.1 to 4.5 s, four times, for no known cause.
- The reference load, with one copy out and another's disk 400 ms slow: [up to 4.2 s, and more on a crowded machine](../bugs/slow-disk-window.md). Once 4.4 s, with jitter of 30 ms on one machine.
- A forking server during a flood of 400 to 1,000 connections: 3.2 to 31 s for the last of them, and [now about 3 s](../bugs/forking-flood.md) on idle cores.
- A heap of 2 GB that must be [loaded from disk](../bugs/restart-and-copy-stalls.md): 6.1 to 7.7 s for three replicas that share a disk. One alone takes about 3 s, and more with a long log.
- One service [among 2,400 on one machine](scale.md#the-figures), for no known cause: 6.8 s while a rack was paused, and 4.5 s around drains, in two runs of three.
- Over a thousand processes that wake at once. Others go on, but the last of them waits: 1,000 children of a forking server [took up to 2.9 s to end](../decisions/crowds.md).
  It is far slower with more than there are host processes: 1,023, or about 900 where locked memory is limited. 450 on 150 took 9 s.
- A Python server with a thread for each connection, when 1,000 of them closed at once: 14 and 27 s in an earlier campaign. [Two causes are mended](../decisions/crowds.md), and it took 0.8 s in a test of its own, but 6.6 s once in the last check.
- The backlog of a long outage, which the program must work through: 3.6 s after 30 s at the reference load, and up to 11.6 s in a campaign.
  A short power cut of two or three machines is enough at 200 MB, since loading takes up to 3 s first: 3.3 to 11.6 s in [the last check](../bugs/failures-second-design.md#the-third-check).
- A gateway that was relaying through a backup, under hostile packets: 6.5 s, once, for no known cause. Thirteen more in that campaign were not diagnosed, and [the last check](../bugs/failures-second-design.md#the-third-check) lists four other single cases, of 3.0 to 5.3 s.
- Gigabytes of *shared* memory may still be slow after a failover, since those [pages are cold](../decisions/live-pages.md). A private heap of 2 GB once took 3.3 s so.
