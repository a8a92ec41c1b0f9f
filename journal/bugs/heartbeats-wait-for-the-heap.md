# A full machine fell silent, since its heartbeats waited for the heap's lock
Area: Replication

- **Showed.** In `drains::draining_each_node_of_a_full_cluster_of_six_harms_no_client`, on [cores that were mostly taken away](drain-without-cores.md). Nodes logged "heartbeats were held up", for up to 696 ms, though the thread had woken on time.
  Beyond 200 ms their peers suspected all of their busy primaries at once. In one run the three longest stalls, of 3.5 to 4.3 s, each had such a suspicion in their first second.
- **Cause.** The heartbeats' thread runs in real time and takes none of our locks, but it allocates. Each sample in which it was blocked had it waiting for the lock of the C library's main arena.
  An ordinary thread held that, and was waiting for a core.
- **Fix.** A thread that asks to run in real time takes its blocks from `mimalloc`, which has a heap for each thread (`UrgentApart`, in `platform/src/priority.rs`). All other threads keep the C library's.
- **Result.** The builds took turns. Ticks that took over 40 ms, in each run:

  | Before | After |
  |---|---|
  | 2, 1, 5 | 0, 0, 0 |

  Each of the 14 earlier runs under such a load had some, up to 19. The longest waits of clients were no shorter: they are [mostly for want of cores](drain-without-cores.md).
- **Test.** `priority::tests::a_thread_in_real_time_allocates_while_another_holds_the_heaps_lock`, in `platform`. No test shows that the daemon's executable uses this allocator.
- **Cost.** In a node's daemon, each free looks its block up in `mimalloc`'s map.
- **Left.** The thread can still meet that lock when it frees what another thread has made, such as the record of a replica that has just left.
- **Not chosen.** `mimalloc` for all of the daemon's threads, of which there is one for each replica: what that costs in memory was not measured.
