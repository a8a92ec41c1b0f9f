# What reaches the disk
Area: Epochs

- **Problem.** Disks took three to four times the bytes of the logs, and a replica's files up to 2.8 times its image. Nobody had traced either.
- **Choice.** Guard the log's last batch with one block of parity, and not with a double. Save a fill when it ends, and reuse its segments. Keep no second whole image.
- **Since then** the double is back, since [the parity lost a write](../bugs/run-of-damage.md). [The bytes were traced again](spared-log.md).
- **Result.** Over 450 s disks take 1.54 times the logs' bytes, and about 1.37 without the inodes that a file system with a journal doesn't write. The old code took 3.6 times in its first 90 s, and would take about 2.6 in the long run, by arithmetic.
  Files rest below twice the image. **Missed:** while a whole image is written they reach 128 MB and 2.55 times the image, against a target of twice.

## Every byte

Two threaded servers of 200 MB at a bursty 4,000 requests a second, on two cores, so six replicas. The disk is ext4 without a journal, with physical blocks of 4 KiB.
Each request to the device was traced for 85 s, with the thread that made it. The logs' own bytes are the epochs', three times. The split of the log's writes is by arithmetic from their number.

| MB/s | Before | After | |
|---|---|---|---|
| The logs' own | 17.8 | 16.5 | |
| Padding to whole blocks | 1.4 | 1.4 | half a block for each of 700 flushes a second |
| Guards of the last batch | **19.1** | 2.9 | a double; one block |
| Zeros in new segments | **10.3** | 0.2 | the fill's segments were not yet free |
| Whole images | **14.5** | 6.5 | both are the fill's, of which 55% now came before the trace |
| Increments | 1.0 | 1.9 | one in the run; three |
| Inodes and bitmaps | 2.9 | 2.7 | a block for each flush, since the file's time has changed |
| Pages of files, the daemons and etcd | 0.3 | 0.3 | |
| **All** | **67** | **32** | |

A loop device showed what the inodes are due to: a flush of 20 kB cost 4,096 bytes more without a journal, also with `lazytime`, and 12 with one.

| `bench machine`, times the logs' own | Before | After |
|---|---|---|
| Those two services, in runs of 90 s in a row | 3.57 | 1.42, 1.36, 1.62, 1.78, 1.51 |
| Eight of 200 MB on a quiet machine, for 45 s just after the fill | 4.19, 3.92, 4.08 | 2.60, 2.56, 2.49 |
| The same, MB/s | 285, 269, 275 | 178, 174, 169 |

The third to fifth of those runs have the whole images that end a chain. In the short runs 75 to 81 MB/s are checkpoints, nearly all of them the fill's: 24 replicas take 20 s and more over those.

**Each by itself.** The parity takes 16 MB/s off the 67, and saving the fill early 10, for the zeros. That only moves the fill's whole image, which is written once either way.

## The log

A batch's guard is there so that [damage to the last one](../bugs/last-batch.md) isn't taken for a torn write.

| Design | Extra bytes for a batch of 18 kB | It assumes of the device | |
|---|---|---|---|
| A double | 22 kB | A torn write harms only its own blocks of 4 KiB | as it was |
| **One block of parity** | 6 kB | The same | |
| Units of 512 bytes, with a parity of that size | 0.8 kB | Physical sectors of 512 bytes. This disk's are larger, so a torn write could harm the batch before | not built |
| A checksum in each sector, so that each is new, old or damaged | 2.3 kB | No sector is ever half written, and damage never leaves zeros. Otherwise a power cut would set sound stores aside | not built |
| A second flush | 6 kB | As a double | it doubles each commit; kept for batches over 256 kB |
| No zeros in new segments | | | each flush of a first round would [take twice as long](disk-log.md). Reuse makes them rare |
| The third replica writes seldom | | | it already gets batches of up to 192 kB, whose overhead is now 5% |

**What the parity gives up.** A double mended any damage within one copy. A parity mends one block, so two damaged blocks in the very last batch pass for a torn write, and that disk is then an old one by one batch.
It takes a power cut under load too: the marker outlasts a process, and after three quiet seconds an empty batch follows. That makes any damage to a quiet log noticed, which it wasn't if it struck both copies.

**The format is unchanged.** A parity has no header. Recovery tries the places beside each gap, and rebuilds a lost header from the other blocks. Release 0.3 takes the block for leftover bytes, and follows the batch with an empty one.
A batch that needed its parity keeps it until the next checkpoint. Release 0.3 would call that log damaged, and be copied anew.

**A test found** that the block which had not landed can be the parity of the batch before last, which recovery had set apart before it tried to mend.

## Room

| Of 211 MB | Before | After |
|---|---|---|
| After the fill, until its checkpoint has freed the log | 600 MB | 500 |
| At rest, with a new chain | 360, and a second whole image after the first chain | 345 |
| At rest, at most | about 700, by arithmetic | about 520, by arithmetic |
| While a whole image is written | the same | 670 |

The old whole image is deleted in the background, unless each checkpoint is whole, as a heavy writer's are. Spare segments are kept only for what the next round of the log is likely to take.

**Loading after a power cut** was timed only beside other work, and shows nothing: 0.8 to 1.2 s, against 0.6 to 1.3. Soon after a fill a replica now reads a checkpoint and spare segments, where it read the fill's log and applied it after the election.

**The peak stays.** The old image and the new take twice its size, so the chain and the log would have to fit 128 MB.

- *Shorter chains* would do that for 200 MB, with a whole image after every 600 MB of log, which adds a fifth to all writes. For 2 GB it would triple them.
- *Rewriting a slice at a time,* and deleting the slice before, would hold the peak near 1.9 times. But a page may be stored as another object's from another slice, and a copy or a fill arrives in files that are not slices. It is a new format, and was not built.

A machine's replicas write their whole images at different times, so its disk needs that room only once or twice.

## Stalls

[Stalls of 100 to 400 ms](../runs/where-the-time-goes.md#why-the-slowest-were-slowest) had struck all services at once. Every request to the device was timed in six runs of 45 s on a quiet machine.
**None came.** The slowest write of a log took 18 ms, among checkpoints. Discards of 50 MB/s, in steps of 512 kB, left the 99.9th percentile of writes at 1.3, 1.9 and 6.5 ms, against 0.9, 1.0 and 8.2 without them.

On a machine that was also compiling, one was caught with the threads' stacks. For a second, each log waited 90 to 200 ms a flush, while the device took no more than 21 ms over any request.
They waited before it, in Linux's queue: for their own write, for the inode's, and in the throttle for write-back (`wbt_wait`), which spares direct writes but not that inode. So the queue was full of another's requests.
That fits the earlier stalls, which came in early runs, soon after the builds, but is not shown for them. On a fleet only one of a service's disks would stall.

**Not built:** a real-time class of I/O for the logs. The throttle ignores it, and a heavy writer would starve the rest of its machine.
