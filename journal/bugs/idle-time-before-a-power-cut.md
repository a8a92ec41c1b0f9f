# A brief power cut made a quiet service's timers late
Area: The kernel and memory

- **Showed.** An answer that was due after 80 s came after 100, when all nodes lost power for a moment at 70. In half an hour with six such cuts, quiet services lost 113 to 279 s.
- **Found by** an independent check of clients' records against the promises, by a model.
- **Cause.** The monotonic clock counts at most 30 s of an outage. [Replicas knew when one began](idle-time-taken-for-an-outage.md), but only in memory.
  So after a power cut, all the time since the last epoch was taken for an outage, and a quiet service's epochs are minutes apart.
- **Fix.** At the daemon's pings, a replica looks whether its log is all committed, the primary that cut the last epoch is still trusted, and nothing holds. After 4 s of that without an epoch or a gap,
  it gives the daemon that term, and the service's time at the start of those seconds. So it vouches for no time in which a failure had yet to be noticed.
  The daemon saves all such notes in one file, `served`, every 5 s. After a power cut the outage counts from the note, if that is of the last epoch's term.
  It is taken to begin up to 15 s too early. A note that is old, damaged or missing errs the same way.
- **Also mended,** from reading. A replica that had restarted took the first primary that it saw for the end of the outage. If that one failed before it had committed an epoch, the next counted the whole outage.
- **Weighed.**
  - An epoch every 20 s while a timer is pending. Nearly every server has one, and idle replicas are promised to be silent.
  - One "alive at" for each node. A node is alive during a hold too, which would then count whole and end clients' connections.
  - Counting from when the next scrub was due. That counts up to five minutes of a real outage.
  - A file for each replica, which takes a sync for each.
- **Test.** `clocks::a_brief_power_cut_takes_no_time_*`, which lost 6 s without the fix, and for the other side `clocks::a_hold_before_a_brief_power_cut_*`.
  Pauses, and a primary without an epoch, are in `timekeeping`, in `replica-process`. The case that first showed it is now 0.0 s late.
- **Cost.** A node with a quiet service writes 32 bytes a replica and syncs once, every 5 s. Each quiet replica sends its daemon one more message every 4 or 5 s, when it is awake anyway. Nothing crosses the network.
- **Left.** An outage of 15 to 30 s can lose up to 15 s, and a longer one counts for 15 to 30. A new primary goes by its own node's note, so if that node went down long before the others, the outage counts from then, or from the last epoch.
  Replicas don't notice a loss of gateways while there is nothing to send, so that time passes for quiet, as it does for the running program.
