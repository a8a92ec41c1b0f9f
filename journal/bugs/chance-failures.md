# Tests that failed by chance, or could hang
Area: Testing

- **Showed.** A gateway's test failed whenever none of its eight connections hashed to that gateway. Tests with a limit of 3 s ran beside ones that filled 2 GB. Some choices had no printed seed, and some loops no end.
- **Cause.** Clusters were counted against the cores, but all ran on all of them. Nothing bounded a test as a whole.
- **Fix.** Each cluster has cores of its own, large ones have more, and those with 2 GB run alone (`turns.rs`). That gateway's test has 64 connections. Tests print `UNDERSTUDY_SEED`. Loops have deadlines,
  and a cluster test that takes 15 minutes ends the run, by name.
- **Test.** None of its own.
- **Cost.** A cluster no longer borrows its neighbours' idle cores. Clusters still share one disk. A seed does not fix the daemons' own timing, nor a campaign's forged packets, jitter and flipped bits.
- **Still near their 3 s,** on four cores beside other tests, with no failure seen: `lagging::a_primary_may_die_just_as_a_far_backup_begins_to_copy` took 2.3 to 2.9 s in 10 runs at full size,
  and `lagging::a_primary_that_goes_deaf_during_a_copy_*` 1.7 to 2.9 s in 7. The longest was each time a connection's silence. [Pacing the backlog](backlog-after-outage.md) changed little.
  Of some twenty other tests with long waits, none passed 2.2 s.
- **Later.** `store::the_sync_of_a_large_entry_*` took any write with one byte of 7 for its entry. The empty batch that now follows a large one has such a byte in its checksums in 6% of runs. It looks for a thousand in a row.
- **Measured again,** with no change to any of them. On four cores beside two busy loops, in seven runs each, the longest wait was 1.6 to 1.8 s for `zombies::a_woken_gateway_*`, 1.1 to 1.5 s for `gateways::either_gateway_*::full_size`
  and 0.7 to 1.3 s for `shortages::the_only_gateway_*::full_size`. The first leaves its clients with no gateway for a moment, and they seem to wait for their own retransmission at 1.4 s; the next is at 3 s.
  Beside eight loops it failed in four runs of four, at 3.4 to 5.3 s, and so did `restarts::a_gateway_vouches_in_time_*`, at 3.7 to 4.7 s. That one takes 1.3 to 1.4 s otherwise.
  The three tests of `base_files` that strand a primary passed 54 times of 54 beside eight loops. If the program is over 500 ms late with its read, they test less, and nothing says so.
- **The disk that all share.** `lagging::*_beside_a_slow_disk_*::full_size` waits 1.2 to 1.9 s, but failed 3 runs of 19, with 3.1 to 3.5 s, while other work held up the disk's flushes. Nothing commits until its voter has saved 64 MB,
  so others' flushes add to the 120 ms that it means to test. It now runs while no other cluster does, on the same four cores and the same disk. A disk that is that much slower is [a known issue](slow-disk-window.md).
