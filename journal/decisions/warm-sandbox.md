# A warm sandbox on each backup
Area: Operating and security

- **Problem.** A new primary ran no thread for 30 to 45 ms, and then ran cold. A handover kept clients waiting for 110 to 320 ms.
- **Choice.** Backups make the host processes and their mappings beforehand, from footprints in the image. A promotion checks each mapping as a forked child's leftovers are checked.
- **Result.** The first thread runs 6 to 9 ms after the promotion begins. A handover's longest wait was 35, 43 and once 147 ms. The target of 30 is not met.

Unless a line says otherwise: the threaded server, 200 MB at 2,000 requests/s, with the whole cluster on three cores of a Zen 5 guest whose other cores were compiling. A page fault cost 4 to 6 µs there.

## The timeline

| ms, in single traced handovers | Cold | Warm | Floor |
|---|---|---|---|
| The successor applies its batch | 1.3 to 4.6 | 0.2 | 0 |
| The old primary frees its program, and can't vote | 17.6 | 1 to 2.2 | 0 |
| Election and first entry | 9 to 11 | 5 to 11 | two flushes and round trips, about 1.5 |
| The template, a process and a carrier | 7 to 9 | 0.5 to 2.8 | 0.3, for the records |
| The kernel loads itself | 8 to 11 | 2.6 to 5 | about 1 |
| 157 windows | 8 to 9 | 1.3 to 2 | 1, for 70 stacks' pages |
| Code is copied, and more carriers made | 5 to 6 | 0 | 0 |
| Calls are patched | 64 traps for each site, and 1.7 | 1.4 to 2.8 | 0.3 in one batch |

The new primary's first answers left after 70 ms, and now after 20.

| Each change | The longest waits, ms | The longest silences |
|---|---|---|
| Before | 177, 108, 320 | 132, 76, 128 |
| The warm sandbox alone | 108, 117, 146, 108, 378 | 99, 67, 105, 79, 77 |
| And freeing on another thread, and a notice to the successor | 174, 93, 121 | 60, 44, 60 |
| And etcd and control at the nodes' priority, and [rounds](rounds.md) | 147, 35, 43 | 84, 28, 28 |

The last row's two changes were not measured apart. **The first of them is to the local cluster, and not to the product.** It gave etcd and control a niceness of -15, on the services' own cores.
A trace by core showed their daemons, which each report wakes, holding over half of three cores for 100 ms, while the new primary queued behind them. They now get that only above twelve nodes. They were unoptimized builds in these runs.

**Wrong guess:** that the cold program burns its time in faults and traps. In its first 100 ms it used less CPU than when warm (40 ms against 51), of which faults took 7. It was waiting, mostly for wake-ups.

## Choices

| | |
|---|---|
| Footprints in the image, or in messages | In the image they need no message, and reach a newcomer with its copy. |
| One likely successor, or every backup | After a crash the longer log wins, and which backup has it changes with each batch. So all keep one. |
| On the backup's thread, or another | Making a process takes 1 to 3 ms, and that thread is on every commit's way. |
| Keep mappings right as epochs are applied, or check them once | Checking once needs no kernel on a backup. It had to look at every frame, 2.3 ms for 200 MB; a granule now counts the frames that lie in its home. |
| Copy hot pages beforehand | Not built. About 400 faults would be saved, or 2 ms, and a warm process would then hold bytes that can be stale. |
| Shared memory | Not built. Its live pages would double a backup's memory. |

At first each cut wrote one footprint, and each turn of a backup read one. A server with 500 processes that cut 20 epochs a second then had almost none warm after ten seconds. Both now go by a number of windows.

## Cost

One run of the threaded server with 2 GB, at 4,000 requests a second:

| On each backup | |
| --- | --- |
| Page tables | 4.4 MB |
| Shared with the sandbox, including base files | 5.7 MB |
| The processes' own memory | 12 kB |
| CPU, once warm | 0.03 to 0.04% of a core |
| CPU of the warming thread, in all | 74 and 96 ms |

In that run two handovers made a client wait 193 and 36 ms at most, and three frozen primaries 161, 127 and 129 ms. The cost to a whole fleet was not measured.

A service that is too quiet for a warm sandbox is handed over cold: nothing has its primary wait for one.
