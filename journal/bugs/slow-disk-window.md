# A slow disk beside a lost copy stalled Redis for 14 s
Area: Disks and files

- **Showed.** With one machine lost and another's flushes 400 ms slower, Redis under the reference load answered almost nothing until the disk was mended.
- **Cause.** Commits took 0.8 to 1.2 s, and the window never aimed for more than 550 ms, since it can't tell a slow disk from a queue on a thin path. So it fell to 1 MB.
  The server then sent few packets for its full epochs, was taken for a heavy writer, and got less still.
- **Fix.** Each replica times its log's flushes, and tells its peers when they take 200 ms or more. The window allows for those of the second quickest disk, up to 500 ms, whatever the bottleneck.
  A service doesn't become heavy while it waits for such a disk. And a log whose small batches take 100 ms writes the large ones twice too, in place of [a second flush](last-batch.md), which had doubled each commit.
- **Three more causes, mended later.** Each flush began as the last ended, so the requests that a commit drew always just missed it, and a client's round trip was two flushes. A slow disk now rests for an eighth of a flush, up to 60 ms.
  The primary also spaced its epochs out by up to 64 ms, so that the slow backup would not fall behind, though every commit waited for it. That is no longer done for the only backup.
  And a service that was heavy before the disk turned slow kept its window of 1 MB, always waited, and so stayed heavy: Redis once answered nothing for 15 s. Behind a slow disk it now gets any service's window, and at once.
- **Open.** On four crowded cores the test's longest wait was 9.0 s before, 5.9 and 6.9 s with the window alone, and 3.0 and 3.7 s with all. That is the failover, and three or four commits of up to 0.8 s for its backlog.
  Two traced runs on a busy machine waited 6.6 and 8.6 s, though the first new answer left after 1.5 s and over half of the cores were idle. Only the busiest connections fell behind:
  each moves one window in a commit, and their clients' congestion windows (BBR) stayed at about 50 segments.
  With the later fixes the test waited 2.5 and 4.2 s on four cores, and 6.6 s while the machine's host took a third of its time. In the second run the busiest connection moved 28 kB in each round trip of 450 ms, about what it needed.
  After seven of those its client sent only 5 to 10 kB in each, though our window was open. That fits BBR, which goes by the shortest round trip of the last 10 s. Clients with Reno waited 2.7 and 4.3 s on cores that builds shared, which settles nothing.
  The check from outside that had seen 15 s, with the same seed, now saw 3.5 s, for a new connection, whose handshake and request each need a commit.
- **What is left is the client's window.** On four free cores, with each client's TCP sampled, the first ACK came after 1.6 s and the first answers after 2.1 s. That is two flushes for the election, and two for answers, beside the one under way.
  From then on our receive window was open and the program mostly idle. With BBR the longest wait was 2.5, 4.4 and 4.7 s. In the last, BBR still took the round trip for 1.6 ms, and cut its window to 10 segments, where the busiest connection needs 20 for each commit.
  With CUBIC it was 2.8, 2.9 and 3.2 s, and with Reno 2.7 and 2.9 s. The client had timed out in the failover, and its window went 2, 4, 7, 7, 10, one step for each commit.
  An earlier ACK would break the promise. TCP timestamps would let a client undo that timeout, but would not help BBR, and change the saved state. They were not built.
- **Test.** `open_bugs::redis_keeps_up_beside_a_lost_machine_and_a_disk_that_is_400_ms_slow`, which excuses a wait of up to 7 s; the budget's `a_disk_that_says_how_slow_it_is_*` and `the_window_opens_at_once_*`;
  the image's `store::a_slow_disk_*`; and `replica`'s `epochs_are_not_spaced_out_for_the_only_backup`.
- **Cost.** A new frame on links, twice the bytes for a slow disk, and an eighth more time for its flushes. A real heavy writer behind such a disk isn't made to give way until the disk recovers, and its output may be held for up to 1.6 s.
- **Tried in vain.** Raising the aim's limit alone gave 2.8 and 13.2 s. Holding the window open whenever commits are slow works, but lets a heavy writer queue 8 MB on a thin path.
  Letting a [receive buffer](../decisions/growing-buffers.md) grow by what is read in a measured hold, and not in 250 ms, gave 6.1 and 4.8 s in those runs and 3.9 s in the test, with the clients' windows as before.
  One of the tests in `lagging` also waited 3.9 s with it, in one run of five, so it was left out.
