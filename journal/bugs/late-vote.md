# A failover waited twice for a voter's busy disk
Area: Replication

- **Showed.** `lagging::*_beside_a_slow_disk_*::full_size` failed 3 runs of 8 on a busy disk, with [3.0 to 3.8 s](restart-and-copy-stalls.md#where-the-seconds-go-in-the-two-tests-nearest-their-limit).
- **Causes.** The voter had just copied 67 MB, and its vote reached the disk only after that image, which took about sixty flushes: one for each megabyte of files, and for each four of memory.
  The vote said how long old leases would still run when it was cast, and the candidate counted that from its arrival. And the deaf primary was noticed only after 800 ms, since the time was counted in slow heartbeats.
- **Fix.** A vote or a pledge that has waited for the disk gets its leases' time as it leaves. An image that the log waits for is flushed every 16 MB.
  A node whose echo is overdue gets a heartbeat at every tick, and a primary there is suspected after about 520 ms.
- **Result.** On four cores the fence had passed, or had 0.14 s left, at each of five traced elections, and the test waited 1.4, 1.8 and 1.9 s, where its best had been 2.0.
  While the machine's host took a fifth of its time it waited 2.3 s, and with a third or more **it still fails**, with 4.4 and 7.8 s. The promotion is then in time, and the backlog is not.
- **Tests.** `replica`'s `the_time_that_a_vote_waits_for_its_disk_*`, and `detector`'s `a_primary_that_stays_deaf_*`. None counts an image's flushes.
- **Cost.** A primary that hears nothing for 200 ms may now be replaced, for the heartbeats that it has lost, as one that says nothing for so long always was. An image that is installed takes 16 MB of buffers for its memory, and as much for its files.
- **Not built.** Asking for votes before the candidate's own is saved would spare a flush. But a candidate that restarted with a shorter log could then count a vote that was given for the longer one.
  Saving the vote ahead of the image gains little, since the first commit needs that image too.
