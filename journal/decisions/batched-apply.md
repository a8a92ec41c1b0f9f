# Applying epochs in batches
Area: Epochs

- **Problem.** The two backups took 12 µs a request to apply epochs, nearly all of it for memory that had gone cold since the last. Nine epochs could also be applied between a sync and its acknowledgement.
- **Choice.** Apply every 200 ms or 1 MB, just after an acknowledgement, and at the latest after 250 ms or 2 MB. Fetch each group of records ahead, as pages already were.
- **Result.** The batches took 3 to 5 µs a request off the backups' 37 to 39. Fetching ahead took `Records::find_or_add` from 5.5% of their profile to 1.8%, which is about 1 µs more.
  That was with prefetch instructions; the code now shares the primary's plain loads, which were not measured here.

| Threaded servers at a bursty 4,000/s on four cores; one run each on a busy Zen 5 guest | both backups, µs a request |
|---|---|
| three of 64 MB, with batches of 40 ms or 192 kB | 39.1 |
| the same, with these batches | 36.5, under a profiler |
| one of 100 MB, with batches of 40 ms or 192 kB | 37.2 |
| the same, with these batches | 32.2 |

A backup puts off *learning* of a commit, and not only applying it. That was already so, and is safe by itself: to the others it is a backup whose news is late.
It learns at once when it doubts its primary or is handed the role, so the last batch is applied during the election.

**A wrong guess:** that a batch would warm the records' tables. `Records::find_or_add` was still the largest function, with half of its time at the load of a hint and 40% at the slot's.
Each segment of a connection is a new record, so most keys are met only a few times.

**Not built: merging a batch,** with patches sorted by page and only each record's last state. The scrub's checksums stand between epochs, and each would end a merge.
It would save the tree's insertions and removals, which are about 1.5 µs a request in the profile.

**Tried and dropped: huge pages for the replicas' heaps** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`). In alternating runs all replicas took 110.6 and 110.0 µs a request with them, and 110.2 and 111.5 without.
A first single run had seemed to gain 5 µs on the backups, before records were fetched ahead.

**Left:** unpacking an epoch is now the largest part of applying it, at 5% of a backup's time.

**Slices, later.** A trace showed a batch holding its event loop for 3.5 ms, five times a second, which is in the p99 of epochs that are 1.5 ms apart.
So a batch now goes 32 kB at a time, and stands still while an acknowledgement is owed. One that is late or overfull still goes whole.
Having the primary turn to the other backup meanwhile was not built: that one applies just after its own batches, so the two would fall into step.

**The simulator found** that a batch which began at the end of a turn left a deadline in the past. It now begins in that turn.

## Pauses between the slices

A backup's turns were timed by the thread's CPU, on a busy machine. Applying took 2% of its time, in slices of 0.25 ms. But the next slice was due after 5 µs, so several went in one turn, and a batch held its core for 7 to 9 ms on end.
Now slices are 0.5 ms apart. A late batch goes in slices too, and so does one that the primary has asked about. Of an overfull one only the excess goes at once.

| A busy backup, in 20 s | Before | After |
|---|---|---|
| Time in turns of over 1 ms, ms | 44 to 180 | 48 to 85 |
| The longest turn, ms | 3.6 to 7.7 | 2.4 to 5.7 |

**It costs both backups 2 to 4 µs a request,** for colder caches and more wake-ups. **No gain at p99 was shown.** The comparison of this change alone met a host that withheld CPU, and both builds had 80 ms and more.
Together with [the parity](disk-bytes.md) and [changed lines](changed-lines.md), eight services had 24.0, 20.3 and 23.4 ms, against 20.7, 34.7 and 23.3, on cores that were 80% busy.

**A wrong guess,** which that commit's message states as the cause: that the primary checks on a busy backup two or three times a second. Each acknowledgement puts the check off. The test showed it, by passing without that part of the change, and now provokes a check.

**Not built: a thread that applies.** It would save a commit at most one slice, in 3% of the time, and no CPU. Every turn reads the image, so each reader would have to wait for that thread or do without.

**Left:** giving back free memory takes a backup about 4 ms, at ever longer intervals once it has few turns. The rest of the longest turns was not traced.
