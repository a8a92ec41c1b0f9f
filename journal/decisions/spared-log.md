# A log that no commit waits for takes a second flush, and no double
Area: Disks and files

- **Problem.** Disks took 1.7 times the logs' bytes at ea8ac5b5, and 2.3 to 2.5 at 441d8a6d. Nobody had traced that. Then [the double came back](../bugs/run-of-damage.md), and became the largest part.
- **Choice.** A backup whose next sync is for entries that the others have already committed writes a batch of over 32 kB once, and an empty one after it. That is the backup that is spared, with a third of the bytes.
- **Result.** 2.35 times the logs' bytes became 2.09. **The target of 1.5 is missed,** and a double can't meet it: two of three logs count twice, which is 1.67 by itself.
- **Cost.** That backup's acknowledgement comes a flush later. So does one commit, if the other backup fails just then. Damage to such a batch is noticed, and has the replica copied anew, where the double mended it. A disk whose flushes take 20 ms or more keeps the double.

## Where the bytes go

`bench machine --services 2 --heap 100M --cores 3`, on a Xeon and ext4 without a journal, beside other work. What each thread had written was read from `/proc` four times a second. With two parities, over 60 s:

| | MB/s | Times the logs' 16.1 |
|---|---|---|
| The logs, with padding and guards, at 533 flushes a second | 22 | 1.36 |
| All else but checkpoints | 1 | 0.07 |
| The fill's checkpoints: 0.6 GB, all within 20 s of the start | 8 | 0.5 |
| All | 31.2 | 1.94 |

So two things move the figure.

- **The number of flushes.** Each cost 12 to 14 kB beyond its epochs. The same build gave 1.43, 1.71 and 1.83 at 501, 1,019 and 1,262 flushes a second, which follow the idle cores. The second parity was 4 kB of that, or 0.13 to 0.28.
- **How much of the fill's checkpoint falls into the run.** It is written once, a few seconds after the fill has ended, and the benchmark waits 2 s. The full machine's images are 10 GB, so all of them would add 1.6 to a run of 90 s.

The second parity so explains about 0.3 at most of the rise of 0.65. The rest is *likely* to be those checkpoints: 1d12b9fe, between the two commits, let fills run at full speed, so fewer are saved before the run begins. The two old commits were not run again.
That part is no lasting wear. `--warm-up` leaves it out.

## Each change by itself

The same, with `--warm-up 20s --duration 20s`. Other work decided the number of flushes, so only runs with about as many compare. The first row is a release build, and the others are optimized test builds.

| Times the logs' bytes | At 475 to 525 flushes a second | At 800 to 1,300 |
|---|---|---|
| Two parities | 1.43 | 1.71, 1.83 |
| A double and a parity | 2.36, 2.35 | 2.52 |
| This rule with a wrong signal, so that it never applied | 2.34, 2.34, 2.35, 2.39 | 2.50 |
| This rule | 2.09, 2.08 | no run |

The machine was too crowded to show any effect on latency.

## Wrong guesses, and what was not built

- The first try asked the consensus core what is committed. A backup tells that only when it applies a batch, up to 250 ms late. It now goes by what the primary has said.
- *The same limit of 32 kB for every log* needs no signal. But a service with larger epochs would wait for two flushes in each commit.
- *Leaving out the parity block* would save 0.13 to 0.28, and lose a write to one pair of bad blocks in every 2n.
