# A forking server's open connections waited for a lock that was behind a crowd
Area: The kernel and memory

- **Showed.** A server with a process for each connection, and 200 MB under one lock that they share. While 1,000 clients came, its 32 old connections got a quarter of their answers, and waited up to 11 s.
  After a power cut they got a few dozen answers in the first 2 s.
- **Cause.** A process that had the lock lost its CPU at a fault or a cut, and went behind the crowd. So did each that was woken to take the lock, and the next is woken only by that one.
  The faults were many, since each process opened the shared heap 2 MB at a time.
- **Fix.** A thread that a futex wakes, or a cut stops, is first for those turns that go by sleep. The other turns still go in order, so nobody starves. A young process's turn counts from its last fault.
  A shared heap is opened in runs of up to 32 MB, as [a private one is](../decisions/cold-start.md).
- **Broken once.** A crowd that one futex woke, as at a barrier, all counted as heirs. On one CPU a busy process then waited 1.5 s behind 200 of them, and not 0.04 s. So at most eight spaces in line count as awaited. Test: `turns::a_busy_process_passes_idle_ones_that_a_futex_wakes_together`.
- **Test.** `turns::those_that_wait_for_a_lock_pass_idle_ones_that_wake_together`. The rules for cuts and faults have no test of their own.
  For the runs, `a_large_heap_lies_in_order_*` and `racing::no_write_is_lost_in_a_large_heap_that_children_share`.
- **Cost.** A process that has opened three windows on a shared heap gets page tables for all of each run that it touches. The program is served before the crowd, which may wait longer.

It is not enough, and [the flood](forking-flood.md) and [the backlog](backlog-after-outage.md) stay open. One run each, on four cores of a busy machine, at 4,000 requests a second:

| Longest wait, s | An old connection, in a flood | Anyone, in two floods and a crash | After a power cut of 3 s |
|---|---|---|---|
| Before | 11.0 | 32 | 6.7 |
| With runs alone | | | 6.0 |
| **With all of it** | 3.9 | 26 | 5.3 |
| The same, but one that a cut stops goes first for every kind of turn | 6.0, 7.7 | 18, 28 | 4.7 |

The last was not kept, since a few busy processes could then keep all CPUs for as long as cuts came faster than turns end.

Side by side on eight cores each, four runs: after a crash the longest wait was 1.4 to 2.2 s at 41b8ee9, and 0.9 to 1.4 s at e51e545, which has this. After a power cut it was 5.0 to 5.4 s, and 3.6 to 4.3 s.
