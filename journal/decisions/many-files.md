# Millions of files, and thousands of connections
Area: Running a program

- **Problem.** A promotion decoded every inode and name and built an index of them, which for two million files took so long that it was taken for a hang.
- **Choice.** Keep them in buckets of 32 that are fetched on first touch, and order names by hash, so that there is no index.
- **Result.** With two million files a crash stalls a client for 0.26 and 0.30 s. The promotion itself took 56 ms.

Single runs on four cores of a busy machine, with the whole cluster on them.

| Option | |
|---|---|
| A record for each row, fetched on first touch | The image still has four million records, and each checkpoint copies the map of them. |
| Buckets, all copied at the promotion | 171 MB, and 130 to 160 ms in the kernel's benchmark. It is what a source gets that doesn't defer. |
| **Buckets, of which only the keys are listed** | Taken: 154,000 records. The listing still grows, by one key for 13 files. |
| A second table from a name's hash to its place | Keeps listings in order of creation, but has twice the rows to fetch and to ship. |

Only the two with buckets were measured. The hash is keyed, since clients often choose names. An entry has its file's type, so a listing fetches no inodes.

Buckets have a price. A new name lands in a bucket anywhere in its directory, and that bucket is encoded again and shipped from there on. While a program
did nothing but make files, encoding was 16% of the profile, a byte at a time; names are now encoded as one piece. Nanoseconds have a fixed
length, or about every other write to a log would shift the rest of its inode's bucket.

A bucket that has been fetched stays. All of them count against `--memory` whether fetched or not, so that a restore changes no limit.

## Connections

Loading 15,000 sockets takes 40 to 50 ms, spread over decoding, page faults and indexes. Hashed tables and reserving room made no clear difference.
But the stall was 0.46 and 0.48 s, some 200 ms more than with one connection. The new primary sent an ACK on each connection that had been active in the last
10 s, and each ACK changes a record, so the first answers waited for an epoch with 15,000 of both. Now, among over 1,024 connections, each one's ACK waits for a sixteenth of the time for which it had been idle.
The stall was then 0.30, 0.35, 0.30 and 0.30 s. The transport and the failure detector had changed too between the two measurements, so not all of the gain need be this.
