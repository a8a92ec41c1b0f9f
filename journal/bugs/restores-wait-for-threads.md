# On crowded cores, a restore at every call came near the tests' deadline
Area: The kernel and memory

- **Showed.** In a run of the whole suite on a slow day, `a_long_chain_of_sockets_in_flight_closes::restored` took 50 to 100 s of its 120. It has 800 restores, which take 6 s on free cores.
- **Found by** `make test`.
- **Cause.** A restore is a row of handovers between threads, and on crowded cores each waits for one. It read up to eight small snapshots, and started a thread to read ahead in each. Those were nearly half of its waiting.
- **Fix.** A snapshot of under 16 MB is read by the thread that loads it. Beside six busy loops on four cores the case took 15.6 s, and 23.0 before. On free cores it takes as long as it did.
- **Test.** `replication::only_a_large_snapshot_is_read_by_a_second_thread`, in `image`.
- **Cost.** None.
- **What is nearest now,** with eight tests at once on four cores: the part of CPython's suite takes 45 s, `signals_are_queued_up_to_the_limit::restored` 23 s, and the long chain 15 s. The rest of a restore has a flat profile.
