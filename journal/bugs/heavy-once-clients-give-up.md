# A server whose clients gave up was slowed as a heavy writer, and stayed down
Area: Replication

- **Showed.** In `campaign --impatient` the forking store [answered no new connection for 50 to 118 s](../runs/checks-of-0.4-promises.md#the-campaign-with-impatient-clients), on a tenth of a core. Alone in a cluster it recovered.
- **Found by** an independent check of the promises, by a model.
- **Cause.** A child whose client has reset ends with a traceback, and Python then rewrites its whole heap, at 2,000 page faults. It sends nothing for that. So after two seconds of resets the service was *heavy*, and gave way to any neighbour that had clients.
  With half of the cores, a small window and turns on the disk, it answered the next clients too late as well. They reset, which kept it heavy.
- **Not the program's.** On Linux such a child costs 23 ms, and the server answers 0.5 to 0.7 s after 100 resets. With us it costs the primary's node 52 ms, and each backup's 14.
- **Fix** (`budget/src/usage.rs`). A period in which the program comes to a timed request whose connection has failed does not count towards being heavy. The signal is the one by which `why` counts clients that gave up.
- **Test.** `neighbours::a_service_does_not_give_way_while_its_clients_give_up`, and one in `usage.rs`.
- **Cost.** A true heavy writer that finds a request abandoned every other second never gives way on cores and disk. Its window still bounds it, and it gets fewer turns on the link if it always waits. What that does to a neighbour was not measured.

## Figures

Development builds, with three nodes and their clients on four cores of a Xeon. The store has 24 clients that give up after 1 s, at 300 requests a second, and Redis beside it has as many requests.
A burst of up to 100 resets begins, and 2 s later all nodes stand still for 1.5 s. The load ends 20 s after that.

| By turns, on cores that were mostly ours | Before | After |
|---|---|---|
| The longest wait, s | 22.1, 21.9, 22.5: until the load ended | 7.0, 2.5, 2.8 |
| Idle cores, 8 s after the standstill | 2.1, 2.0, 1.0 | 3.0, 3.0, 2.0 |
| `status` then | throttled, by its share of the cores and disk | nothing |
| Redis's longest wait, s | 1.6, 1.5, 1.6 | 1.6, 1.6, 1.6 |

Two more runs without the fix stayed down, and one without a load on Redis recovered in 2.6 s. One more with the fix took 1.9 s.
With eight clients and a standstill alone, or sixteen and the resets alone, the old build recovered. So it did in the one round of seed 7323 that was run, after a stall of 3.5 s.

## Still open

- **With no idle core it can still stay down.** In one run with the fix a compiler took all spare time, and the store served under a third of its requests until the load ended. It was overloaded, and not heavy.
  The 17 clients that came back each second need about one core, and on a machine with no idle time a primary at its home gets no further carriers. That this was the limit is inferred.
- [A stale backlog](serving-only-those-who-left.md) takes 32 reset connections, so it doesn't help a server that ends fewer than that in a second.
- **A new process goes before older ones that wait,** so a newer write can pass an aborted one. To measure that, 400 sleeping children were woken at once, each for under 1 ms of work, and from 0.1 s later 40 more were forked.
  In the sandbox 311 to 343 of the old ones began after the first new one, in three runs. On Linux none did in five, on one core or four, and with seven times the work 15 and 0 did. There the parent waits its turn too.
  The rule would be that a new thread counts as not having slept only while the line is short (`Scheduler::admit`). It was not built or measured. It would put returning clients behind all that have left, which may prolong [a recovery](serving-only-those-who-left.md).
  [Mended since](overloaded-threads.md), by a rule that still lets them pass those.
