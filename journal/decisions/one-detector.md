# One detector, and slow is not dead
Area: Failover

- **Problem.** A replica that took 1.5 s over a restore, or waited for a core, was taken for stuck, and its successor met the same. Rules in four places guessed at overload.
- **Choice.** The daemon looks at a late process's main thread. One that works or waits for a core is *busy*, and nobody's patience with it runs out. All of it is one crate, which the simulator runs.
- **Result.** Starting 64 services at once on four cores failed over 2, 0 and 0 of them, where d2666eb failed over 1 and 30. That is fewer, and not yet none.

**What went.** A node used to count as overloaded when two of its replicas were slow, and the daemon and the backups then each waited four times as long. That was a guess from the
observer's machine about another's, and it only put the failover off. Two limits of 1.5 s, one of 1 s and one of 1.2 s, and two of 150 and 200 ms, are now three named settings and the watchdog's.

**Options,** of which only the last was built.
- *A second thread that answers for the replica.* It would answer for one that is deadlocked too.
- *Long operations announce themselves.* Each new one must remember to, and it says nothing of waiting for a core.
- *The host's kernel is asked.* It knows whether the thread is runnable, and how long it has run. It takes evidence to be suspected and none to be busy, since the thread that
  looks may be starved too, while heartbeats run in real time.

**The price.** A primary on the only overloaded machine is no longer replaced, unless it gets no core at all for 10 s.

**Many starts.** Three nodes, 64 services of 60 MB, four cores, on a host that was busy with other work. With 56 services of 16 MB on six nodes, d2666eb had no failover in two runs.
In the one of d2666eb's failovers that I traced, heartbeats had suspected nobody, so a replica's own timer had run out. Those now stand still for a busy peer, and start afresh for a replica
that was held up itself. And a backup now gives up on a primary that *goes on saying* that it hears no majority, and not on one that said so once and then got no core.
The two failovers that are left also came with no suspicion. I guess that the primary's disk was overdue while a backup was late, and have not shown it.

**In the simulator,** 1,500 seeds, median and longest stall: a primary that loses power 271 and 309 ms; stopped 290 and 426; blocked 1,961 and 2,107 (1,734 and 2,000 before);
deaf 1,446 and 1,684 (1,079 and 1,363 before).

Running the real detector there showed two things that it assumes. Clocks whose rates differ by over 0.1% make a link look slow for good, and so does a reboot that moves a clock back by
under a second. Real machines do neither, and it costs only failovers, so the simulator's heartbeats now have such a clock, while its leases keep the worse one. That was against our rule, and [has been undone](echoes.md).

**Open then.** One seed in 15,000 stalled for over 3 s under 10% loss, with no failover ([since mended](../bugs/failures-replication.md)). And the test of a jumping clock once saw its primary deposed, on a host with a load of over 100. A long gap between two readings of the socket
could let a jump of the wall clock pass for a heartbeat's wait, so such waits are now ignored; that this was the cause is not shown.
