# An independent check of kept copies and repairs
Area: Independent checks

**In short.** No wrong byte, and base files that outlast their copy.

By a model that wrote none of it, with a release build of 4ffb9441, on four cores that a test suite shared. No wrong answer, reset or loss was seen. One promise was too strong.

## What held

Beside `dispatch` under checked load ran a program whose every byte follows from small tables. It maps, moves, discards and zeroes memory, forks children that keep their own versions, and writes, cuts, punches and renames files.
After each return, the node that had kept the copy was made the primary, and the program and its children compared all their bytes.

| Tried | Result |
|---|---|
| Eight returns in a row, each primary killed, frozen or cut off under load, so that kept copies were built on kept copies | All bytes right. `dispatch` was sent 0.3 to 0.6 MB of 25 |
| The last three segments of the log deleted | An older state was used |
| The checkpoint deleted, or 64 kB of the files' pages zeroed | Copied whole |
| One bit flipped in a segment | The copy was used, and right |
| `rm` and a namesake, and `restore --accept-loss`, while the node was off | Both kept copies were gone within a second of its return, and both services were copied whole |
| A file replaced by `cp` meanwhile | The new one was there. The old one had not yet been deleted on the others |
| A rally without one disk, since the copy was kept | Copied whole |
| Sources of 0.3 | They sent only what had changed. Only `dispatch` then came to lead there. Behind an etcd of 0.3, nothing is kept |
| A drain | No replica and no kept copy was left |
| A disk that fills | Both copies went, each only when room was short. But see below |
| 500 MB under `--memory 600M` | 0.5 MB was sent. The replica's peak was 779 MB, against 617 for a whole copy |
| Four repairs of 40 MB at 10 MB/s | Busy sources declined, and the survivors sent two each. When a source's process was killed, the other sent only the rest |

## What it found

**Base files outlast their kept copy.** A service had a file of 100 MB from `cp`. On a disk of 600 MB its kept copy was deleted for room, and the file stayed, since unused base files are collected every ten minutes and only after ten more.
With 30 MB left, a live replica then found the disk full. Any removed replica's files linger so, but here that can begin an hour later. It has since [been mended](../bugs/kept-base-files.md).

**A source that loses power and is back within a second** may never be suspected. Its receiver then waits out the 20 s of the copy's timeout. Only a local cluster boots so fast.

## One failure of the test of offenders

`offenders_are_throttled_and_nothing_stalls_grows_or_fails_over` once failed in its clients' verdict, and only the machines' logs were left. The cause is not proven.

- Each service had one primary throughout, and no replica copied anything. So no client was answered from a copy, and the code for repairs and kept copies never ran. The run had its usual length, which leaves no room for a request that was never answered. A stall is by far the likeliest.
- The wait for a slower backup ends with a program's first packet, and lasts 1 s at most. The only event, a backup that was behind for 0.7 s, came over 4 s after clients had begun.
- In four runs each, in turn, the longest waits were 251 to 404 ms before these changes, and 238 to 254 after.
- When a backup is frozen for 1.5 s and catches up, its node's link of 100 Mb/s drops about 2,000 packets, before these changes and after. A client's packet that is lost several times there could make such a stall. That is a guess: the longest wait was 440 ms.
- With 15% and 35% of the cores' time taken in bursts, the test passed five times of five, with waits of up to 1.5 s.

Not tried: `recover` with either option, a member that is slow to fetch, and the hour's end.
