# A Java server that has just started falls behind
Area: The kernel and memory

- **Showed.** With G1, 600 MB of live objects, a thread for each connection and 4 kB of garbage for each of 4,000 requests a second, it fell behind for its first 8 s.
  On four cores, which were a quarter idle, requests waited 4 to 7 s with no fault, and 15 s across faults. On ten cores they waited 0.9 and 2.0 s.
- **Cause.** Suspected: the supervisor's one thread, which idle cores can't help. In a run that timed it, the server wrote 110 to 180 MB of pages a second throughout.
  In the load's first seconds 40 to 50 MB a second of that had changed, against 10 later. The supervisor then worked for three quarters of each second, of which comparing took a third of a second, and for half later.
  A machine that is a third slower would fall behind there.
- **Open.** It could not be reproduced: on four cores of an AMD EPYC the longest waits were 0.16 and 0.18 s. So nothing was changed for it.
- **Test.** `open_bugs::a_java_server_that_has_just_started_keeps_up` has that server and load. In its few runs so far it fell behind by less than 3 s. So it is a plain test, and excuses nothing.
- **Cost.** None.
- **Measured again,** with `bench alone --program java --warm-up 0s`, in one run each on a crowded AMD EPYC. It never fell behind. The target from a cold start is a p99 of 250 ms, and 100 when warm, which the last row misses.

  | Heap, and garbage a second | Cores | p99, ms | Longest |
  |---|---|---|---|
  | 1 MB, so that no fill has warmed it; 50 MB | 4 | 32 | 55 |
  | 600 MB; 16 MB | 6 | 38 | 117 |
  | 1 GB; 50 MB | 6 | 89 | 198 |
  | The next 10 s of that | 6 | 164 | 258 |

  With 600 MB, cuts stopped it for 20 to 27% of each of its first three seconds, and for 12 to 21% later.
