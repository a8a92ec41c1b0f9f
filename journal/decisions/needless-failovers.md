# Failovers that had no cause
Area: Failover

- **Problem.** On a crowded machine a live node was now and then suspected by both its peers for 200 to 360 ms, which failed three tests. And a gateway that returned could depose a healthy primary.
- **Choice.** Log why a replica is suspected and when a tick was late. That showed one cause for both: a gateway's start held a core inside Linux. Its device now has no queueing discipline.
- **Result.** Beside 42 faults of gateways, a real-time thread on each core had been held up 15 times, for 42 to 218 ms. Beside the same faults it now never is, and no node is suspected.

**Finding it.** The first campaign round with the new log said that the heartbeats' thread "woke 214ms late, and took 223µs". So it had waited for a core, real time or not.
A thread on each core that only slept and looked at the clock was late at the same moments, on one core at a time, and no time was counted as stolen. Samples of those moments
all had one stack: `dev_activate`, `mq_init`, `pfifo_fast_init`, clearing pages.

A TUN device with several queues is made with room for 256. When it comes up, Linux gives each the default discipline, which has three rings as long as the device's
queue: 256 × 3 × 16,384 × 8 bytes, or 100 MB. A kernel built or booted with `preempt=none` clears them without a pause, and a thread that is woken on that core is not moved to another.
In the tests, the gateway was another test's. In production it would be one that shares a machine with a node.

**The mend** is `tc qdisc replace ... noqueue` before the device comes up. The device has rings of its own, so no packet had ever waited in the others.
A shorter queue would only have made the pause shorter. Test: `gateways::a_gateways_device_has_no_queueing_discipline`.

**Wrong guesses.** The deaths of processes, which the failures had seemed to follow, and locks on the heartbeats' thread. It did take two, to pass on verdicts and gateways' messages.
No wait for them was seen, but they are gone: a second thread passes on verdicts and writes the log.

**Not built:** a second heartbeat thread on another core. It would also cover other long stays in the kernel, and a host that withholds one core. None has been seen since, and the log will now show one.
