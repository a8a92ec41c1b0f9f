# On a saturated disk, a replica's folder had no bound
Area: Disks and files

- **Showed.** One `bench alone --test neighbours` never ended, and wrote 28 GB: 470 MB for each replica of 17 MB. etcd, on the same disk, stopped answering.
- **Reproduced** with two such writers on three nodes, on ext4 in memory whose writes were limited to 100 MB/s. After 47 s the folders had 297 to 407 MB, and were growing.
  All but 36 MB was segments. With three writers and 150 MB/s they reached 424.
- **Causes, and a fix for each.** They were found by reading. The runs showed the first two: segments numbered up to 50, and the figures below.

  | Cause | Fix |
  |---|---|
  | Behind slow flushes large batches are doubled, and a segment may hold only one. Just the batch counted towards a checkpoint. | What a segment is left with counts too. |
  | A log with under five batches a second passed for quiet. It deleted its segments in gentle steps, and made new ones at full speed. | One that writes for a quarter of its time is not quiet. A removal stops being gentle when the next comes. |
  | A checkpoint began, and freed its segments, only behind the disk's backlog, which could be 256 MB for any image. | It frees them at once. The backlog is at most the image's size, rounded up, and at least 32 MB. A disk that is further behind gets the image. |
  | Nothing held the log back for a checkpoint that was starved. | Once the next is overdue, the log grows by two bytes for each of the checkpoint's. A vote doesn't wait. |
  | A log that stayed just behind its image was never checkpointed. | An overdue checkpoint takes its snapshot at once, and begins when the log has come that far. |

- **Result.** One run each, side by side on a crowded machine. The largest folder, in MB:

  | After | 24 s | 36 s | 46 s |
  |---|---|---|---|
  | Before | 308 | 375 | 407 |
  | **All fixes** | 304 | 289 | 287 |
  | All but the smaller backlog | 250 | 282 | 284 |

  So the smaller backlog gained nothing there, probably since a primary already slows down for a backup that lags. It is kept for a disk that is beyond that help.
- **A wrong guess.** I first took the backlog for the cause, since 256 MB and two rounds of log make about 470. With the last four fixes alone, the three writers' folders reached 490 MB, against 424 without any,
  and the services were `protected` in fewer samples. Segments that were no longer deleted were still mostly empty.
- **What is left.** 290 MB is still 17 times this image: 96 of log until a checkpoint is overdue, 64 while it is gentle, what comes while it hurries, and two images.
  Hurrying sooner would put writes of 4 MB before a neighbour's flushes, and checkpointing sooner would take more of a disk that is already the limit. Neither was tried.
- **The hang** was not reproduced: `status` took up to 1.3 s. By the code, every service holds on a full disk, and each step of the benchmark then waits for 300 s.
  It now refuses a disk with under 18 GiB free. Heavy replicas give way only to light ones, and not to etcd, so that needs a disk of its own.
- **Tests.** `room::*` in `image`, with the unit tests of `store/log.rs` and `store/deleting.rs`; `a_disk_is_handed_no_more_of_a_backlog_*` in `replica`. The first fix has only the runs above.
- **Cost.** Behind slow flushes, checkpoints come sooner. A small service's disk that falls 48 MB behind acknowledges nothing until it has the image.
