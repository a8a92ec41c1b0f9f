# A slow disk beside a lost copy stalled Redis for 14 s

- **Showed.** With one machine lost and another's flushes 400 ms slower, Redis under the reference load answered almost nothing until the disk was mended.
- **Cause.** Commits took 0.8 to 1.2 s, and the window never aimed for more than 550 ms, since it can't tell a slow disk from a queue on a thin path. So it fell to 1 MB.
  The server then sent few packets for its full epochs, was taken for a heavy writer, and got less still.
- **Fix.** Each replica times its log's flushes, and tells its peers when they take 200 ms or more. The window allows for those of the second quickest disk, up to 500 ms, whatever the bottleneck.
  A service doesn't become heavy while it waits for such a disk. And a log whose small batches take 100 ms writes the large ones twice too, in place of [a second flush](bug-last-batch.md), which had doubled each commit.
- **Open.** On four crowded cores the test's longest wait was 9.0 s before, 5.9 and 6.9 s with the window alone, and 3.0 and 3.7 s with all. That is the failover, and three or four commits of up to 0.8 s for its backlog.
  Two traced runs on a busy machine waited 6.6 and 8.6 s, though the first new answer left after 1.5 s and over half of the cores were idle. Only the busiest connections fell behind:
  each moves one window in a commit, and their clients' congestion windows (BBR) stayed at about 50 segments.
- **Test.** `open_bugs::redis_keeps_up_beside_a_lost_machine_and_a_disk_that_is_400_ms_slow`, which excuses a wait of up to 7 s; the budget's `a_disk_that_says_how_slow_it_is_gets_the_whole_window`; and the image's `store::a_slow_disk_gets_a_large_batch_twice_and_not_a_second_flush`.
- **Cost.** A new frame on links, and twice the bytes for a slow disk. A real heavy writer that starts behind such a disk isn't made to give way until the disk recovers, and its output may be held for up to 1.6 s.
- **Tried in vain.** Raising the aim's limit alone gave 2.8 and 13.2 s. Holding the window open whenever commits are slow works, but lets a heavy writer queue 8 MB on a thin path.
  Letting a [receive buffer](growing-buffers.md) grow by what is read in a measured hold, and not in 250 ms, gave 6.1 and 4.8 s in those runs and 3.9 s in the test, with the clients' windows as before.
  One of the tests in `lagging` also waited 3.9 s with it, in one run of five, so it was left out.
