# A thousand connections stall a forking server

- **Showed.** When 1,000 clients came at once, the last waited 15 to 31 s for its first answer, where Linux takes 0.07 s. When they all closed, the last waited 4 to 5 s, and so did a new client.
- **Cause.** A child takes about 10 ms to start and 4 ms to end, in round trips that the supervisor's one thread makes one after another. Three things made it worse.
  A new process counted as one that had slept for ever, and so went behind the whole crowd. Each host process that ended had a hole punched in memory that all the others map.
  And while many pages waited to be freed, each fault counted all of the image's pages.
- **Fix.** For those three: a new thread counts as not having slept, a process's carriers are overwritten with zeros, and the image keeps a running count.
- **Open.** The crowd's own start and end, which took 18 and 4.6 s in the test, on four busy cores. Beside 4,000 requests a second, 50 to 180 children start in a second, and 330 would be needed.
  For each the supervisor spends 1.5 ms on a host process and 1.6 ms on 19 faults. It is busy for a third of the time, and the profile is flat: mostly one core waking another.
  Old connections [wait less than they did](bug-lock-behind-a-crowd.md), but still over 3 s. Untried: host processes that are made ahead on another thread, and opening a child's mappings in one request.
- **With no crowd.** In [one check from outside](../docs/promise-checks.md#the-runs), with 200 MB at 4,000 requests a second, it waited 3.4 s after its primary's crash, on cores that were 77% busy.
  A backup was promoted in 0.22 s and acknowledged by 0.32 s, but the program gave only about 40 answers in its first second. It also waited 3.1 s beside a starved gateway, where its neighbours waited 1.5 s at most.
  Each was seen once. Their cause is not known, and may be another; no test of their own shows them.
- **Test.** `open_bugs::a_forking_server_takes_and_ends_a_thousand_connections_in_time`. For the first of the three, the sandbox's `turns::a_new_process_passes_idle_ones_that_wake_together`. The other two change only speed, and have no test of their own.
- **Cost.** A page or so stays allocated for each host process that there has been, up to 1,024 of them.
