# A starved primary stays while its backups' cores are never idle
Area: Commands and control

- **Showed.** `slow_machines::a_primary_that_shares_its_only_core_*` failed once, beside other work on its cores. The primary stayed for about 30 s, and clients waited up to 19.7 s. No answer was lost.
  An independent check of moves, by a model, saw a primary stay on a machine that was frozen 90% of the time, for as long as all cores were busy.
- **Cause.** A machine's room is its idle time. One with two runnable threads a core has none, just as one with twenty, though a thread would get ten times as much there. That test's log has no readings.
  Release 0.3 timed an ordinary thread, and so could tell them apart.
- **Mended** by [trials of a thread's share](../decisions/room-by-trials.md), on both machines at once. Beside twenty busy loops, with one more on each other core, the longest wait is about 0.5 s.
  Test: `slow_machines::a_primary_beside_twenty_busy_loops_*`.
- **Not built.** A shut-out primary could try any backup after some seconds. But so would all of them when every machine is crowded, which is what [the first trials](../decisions/moving-by-waits.md) did wrong.
