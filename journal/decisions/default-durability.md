# The default durability
Area: Epochs

- **Problem.** `disk` survives a power cut of the whole site, but puts a flush into every answer.
- **Choice.** Keep `disk` as the default.
- **Result.** It costs about 0.3 ms at p50, and 0.3 of a core.

`disk` rides out a power cut of the whole site with its connections, and `memory` doesn't. But `disk` puts a flush on
two machines into every answer. It was to stay the default only if it kept p99 within 4.5 ms and p50 within 2 ms at 1 GB.

| p99 of three runs of 8 s, ms (median p50) | `disk` | `memory` |
|---|---|---|
| Redis | 4.0, 4.7, 3.6 (1.8) | 4.4, 5.1, 4.2 (1.6) |
| `dispatch` | 4.5, 2.7, 3.0 (1.3) | 2.4, 2.1, 2.7 (1.1) |
| `dispatch`, while tests used the same disk | 9.2, 2.9, 5.6 (1.8) | |

All three replicas shared one virtual disk. `disk` costs about 0.3 ms at p50, and 0.3 of a core.

**A wrong guess.** The last row was measured first, and we had the change to `memory` written before we saw that Redis gained
nothing from it, and that the disk had not been ours alone.

**Choice.** `disk` stays. Its medians meet the bar, though narrowly, and one of Redis's runs did not. On a disk that others keep busy,
choose `memory`. These runs are too short to say what checkpoints do to p99, which is the next thing to measure; the three replicas
also start theirs at about the same time, and need not.

**Later,** at 5274d1c, `disk` had p99 of 2.2 ms for Redis and 2.1 for `dispatch`, and `memory` 1.7 and 1.6. One run of Redis in `disk` mode
had 7.5. Over ten minutes, with the checkpoints taking turns, Redis had 3.7 on an AMD machine. `disk` stays.
