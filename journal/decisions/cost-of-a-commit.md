# What a commit costs, small or large
Area: Failover

- **Problem.** Short epochs need a cheap commit, and a service shipped 240 MB/s where the aim was 450.
- **Choice.** Leave the small commit's shape alone: it is two flushes and their wake-ups. For large epochs, make fewer passes over cold memory, and fetch ahead in those that are left.
- **Result.** A shipped page takes 76 µs over the whole cluster, against 117, some of it through the allocator and the cut. **A small commit is hardly cheaper.**

All is from a Zen 5 guest whose other cores were full of compilers, which roughly doubles each cold access. Each figure is one run.

## The small commit

At 500 requests a second, an epoch took about 3.3 ms of CPU in all. This is its way from the proposal to the commit, roughly, from a profile sorted by the names of functions:

| µs an epoch | The primary | Both backups |
|---|---|---|
| Writing and flushing the log | 105 | 100 |
| UDP, with the wake-up of the other end | about 30 | 35 |
| quinn, AES and our links | 75 | 80 |
| `Replica`, and on backups the event loop and its waits | 30 | 60 |
| LZ4, checksums, applying, allocating | about 20 | 130 |

No function stands out. It is code and data that have gone cold, and three sleeps for each flush.

Sixteen threads each wrote 32 kB every 2.5 ms, past the page cache, and changed their way of doing so every 100 ms:

| | p50, µs | p99 | CPU | |
|---|---|---|---|---|
| **Write, and `fdatasync`** | 411 | 989 | 92 | as it was |
| One write with `RWF_DSYNC` | 419 | 1,067 | 94 | This disk has no write-through command. |
| Half of the bytes, as with no double | 388 | 934 | 86 | |
| From a huge page | 382 | 791 | 81 | It would cost each replica 2 MB. |
| Write, and `fdatasync` another, clean file | 303 | 808 | 70 | |
| No flush | 160 | 421 | 51 | |

So a commit costs its requests to the disk, and not its bytes. This ext4 has no journal, and writes the inode's new time in each flush. Syncing a clean file avoids that, and today flushes the same cache.
**It was not built,** since no file system promises that, and btrfs would lose the data.

| Also not kept | Why |
|---|---|
| The primary flushes on its own thread, or through `io_submit` | It would save a wake-up, about 30 µs. But both block on a frozen file system, and no answer may wait for one slow disk. Not built. |
| Commit on both backups, and log lazily on the primary | It is still two flushes, and one more link to wake. Not built. |
| LZ4 only for epochs that shrink by a third | Built. It saves 2 µs a request, and the log grows 28% faster. Side by side, the primary took 123 and 112 µs a request with it, and 124 and 121 without. |

**A wrong guess: that filling new segments makes a lone service's tail,** where a commit takes 0.55 ms at the median and 1.9 for the slowest requests.
In a probe two threads flushed 16 kB every 1.3 ms, beside 16 MB/s of zeros whose way changed every 250 ms. The differences in p99 are within its noise, so the cheapest stays. That tail is [the disk's own](cold-rounds.md#the-tail-of-a-commit-is-the-disk).

| The zeros | A flush's p99, µs | CPU for each MB |
|---|---|---|
| none | 982 | |
| 256 kB and a flush, as it was | 1,222 | 900 |
| **four of those to a flush** | 1,057 | 536 |
| eight of 128 kB with rests between, built for checkpoints too and taken out | 1,218 | 985 |

The spared backup's batches now gather for up to 64 ms, not 40. Each costs about 0.9 ms, so that should save 0.008 cores at light loads, which is too little to measure here.

## Large epochs

One program rewrites 256 MB with noise, with the disks in memory. Gains are in µs a page, from the profile's lines for each.

| | Gain |
|---|---|
| [Large packets](large-packets.md) | 16 |
| Checkpoints read pages through the mapping, with the next one fetched ahead, and not by `pread` | 3 |
| An epoch says that it names no blob, so nobody sums and parses it to find that out | 1.3 |
| The log writes a large entry from where it lies. Padding before it makes its blocks in memory those of the file | 4 |
| Applying does not sum an epoch that was checked when it came, and large sums fetch ahead | 2 |
| An acknowledgement for 256 kB, not 48 | under 1 |
| *Not kept:* backups decrypt on their event loops | 3, with no more MB/s. The loop that answers peers was then busy half of the time. |

**A wrong guess:** that the mapping would beat `pread` by itself. Without fetching ahead it was slower. A probe summed a cold page in 0.4 to 1.0 µs, and in half of that when it asked for the page after next.

**450 MB/s is missed,** at 291 with three of eight cores idle. The supervisor alone was running for 46% of the time, the program alone for 34%, and both for 7%. So the limit is the cut's own path.
Links now take 17 µs a page, the backups' loops 11, checkpoints 11 and logs 9. Of the last two, 8 are the memory disk's copying.

A longer log would spare checkpoints, but only from twice the image's size, which breaks the room that a replica is allowed on disk.

## Rebuilding and loading

A replica of 2.1 GB had its vote 4.6 s after its disk was wiped, where the budget implies 4.2. `status` said `protected` after 5.3.

Scanning the log was a third of a restart's CPU. Entries now stay in the memory that their segment was read into, and are summed once.
