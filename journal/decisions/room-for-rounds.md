# A period that follows the room that there is
Area: Epochs

- **Problem.** The period was 7 ms times the machine's busy share. A full machine so left a third of its cores idle while requests waited for their round. One with sixteen services had rounds that it could not afford.
- **Choice.** The period is 12 ms with up to 15% of the cores idle, and halves for each further 16%, down to 0.75 ms. That share falls at once, and rises by a quarter of the difference in each half second.
- **Result.** This curve is [fitted to the tables, and not yet measured on a quiet machine](#an-independent-check-by-a-model). They are of its forerunner, 0.5 ms divided by the idle share beyond 15%. With that, p99 falls by a fifth with two services and by about a tenth with eight, **for 11 to 25% more CPU.** Sixteen take an eighth less CPU, and the median turn's p99 halves. **The targets of 6, 3.5 and 25 ms are all missed,** and a round costs what it did.

**Method.** Variants took turns of about a second, in random order, in one running `bench machine` on eight cores of a quiet virtual machine with 32 (AMD EPYC). They were release builds with a profile 40 to 50 commits old.
Each table is one cluster, so compare only within it. *Turn* is the median turn's p99 over all services, and *worst* is the worst service's over all of a variant's turns. Cores are those of the processes, for each service.

## What a period buys

| Eight of 200 MB | p50, ms | Turn | Worst | Cores | Gateways, µs a request |
|---|---|---|---|---|---|
| The old rule, about 4.5 ms | 5.2 | 9.8 | 10.8 | 0.560 | 16.9 |
| 2.5 ms | 4.0 | 7.3 | 10.0 | 0.675 | 20.7 |
| That, and gateways gather for 0.3 ms | 3.8 | 7.6 | 9.3 | 0.660 | 21.5 |
| That, and for 0.15 ms | 3.8 | 7.5 | 10.5 | 0.699 | 25.2 |
| 1.8 ms, and 0.15 | 3.5 | 7.4 | 8.9 | 0.795 | 28.2 |

| Sixteen of 200 MB | p50, ms | Turn | Worst | Cores |
|---|---|---|---|---|
| The old rule, about 6.5 ms | 14.1 | 76 | 104 | 0.460 |
| 9 ms | 13.2 | 37 | 295 | 0.425 |
| 12 ms | 15.3 | 38 | 152 | 0.398 |
| 16 ms | 18.7 | 42 | 46 | 0.368 |

So a machine needs about a fifth of its cores idle, and below 2.5 ms a full one gains nothing at p99.

## The rule

| | Two services: p50; turn; cores | Eight: p50; turn; worst; cores |
|---|---|---|
| The old rule | 2.6; 5.7; 0.84 | 4.9; 9.1; 9.4; 0.563 |
| 0.75 ms divided by the idle share | 2.2; 4.8; 1.04 | 3.8; 7.9; 8.3; 0.665 |
| *On a slower host, with 100 MB:* the old rule | 2.7; 5.2; 0.92 | 5.1; 8.7; 10.2; 0.598 |
| **With the reserve of 15%** | 2.1; 4.0; 1.15 | 4.6; 9.0; 9.4; 0.663 |

The last two rows also have backups that apply in smaller slices. Without the reserve, sixteen services would by arithmetic settle near 7 ms, where the table above has its worst turns. With it, twelve had a worst p99 of 20 ms on 0.49 cores.

- **No integrator.** A controller that steps the period until a quarter is idle was not built. Several nodes on the same cores would each keep a period of its own, and nothing would bring those together.
- **Few packets.** At 500 requests a second the old rule and the first new one both had p50 of 4.9 ms, on 0.249 and 0.258 cores, with the program's and the primary's time the same. Such a service never waits over 7 ms, as before.
- **Slow commits** lengthen the period to half of the time that the epochs in flight span. That is not [the old rule that fed itself](rounds.md): it is a half and not three times, and does nothing with one epoch in flight. It and the allowance for withheld cores and new primaries have unit tests, and were not measured by themselves.

## What lost

| At 2.5 ms, against 3.8; 7.5; 0.699 | p50; turn; cores | |
|---|---|---|
| A cap on the gateways' gathering | see above | They gather for an eighth of an answer's time, so shorter rounds have already brought that near 0.4 ms. With two services a cap of 0.15 ms cost 19 µs a request, and p99 was the same. |
| Further input after a run of 0.3 ms | 3.5; 7.4; 0.711 | In a second cluster, 4.4 and 8.8 against 4.6 and 9.0. |
| No further input | 3.9; 7.2; 0.679 | With sixteen services p50 was 3 ms worse. |
| Each epoch to both backups | 3.9; 8.0; 0.781 | |
| No race for an overdue commit | 3.8; 7.4; 0.710 | |
| Time slices of 0.1 ms for backups, logs and gateways | 3.7; 7.4; 0.705 | |
| Those in real time | 4.0; 12.3; 0.736 | |

**More primaries than cores.** The first eight take the homes, and the rest run in those. Two remedies were measured by switches, whose code was not kept:

| Turn; worst | Homes as they are | None | Two to a core |
|---|---|---|---|
| Sixteen, 12 ms | 38; 152 | 34; 45 | |
| Sixteen, 11 ms, on the slower host | 74; 226 | 85; 612 | 57; 348 |
| Twelve | 17.1; 20 | 19.1; 36 | 16.2; 19 |

**A wrong guess,** from the first row, was that homes make the tail. Two to a core is a little ahead, within the noise, and would put two of nine or ten dearer primaries on one core. So neither is in the product.

## The cost of a round

A profile at 3 ms, of a build without the compiler's profile on a busy Intel machine, in µs a request:

| The primary, 73 | | Both backups, 33 | |
|---|---|---|---|
| Finding, comparing and patching pages | 17.4 | Applying, of which LZ4 is 2.1 | 12.4 |
| Packing | 6.9 | Receiving epochs and acknowledging them | 8.5 |
| Records and file writes | 7.1 | The log | 5.5 |
| QUIC and UDP, both ways | 7.5 | The rest | 6.6 |
| `Replica` | 7.4 | | |
| The tunnel and the queue of input | 5.8 | | |
| Waiting for the program | 5.4 | | |
| Plans, reports and other housekeeping | 5.2 | | |

The program took 76, and the gateways 18. Nothing here is a tenth of the whole, so no one change halves a round.

- **No packing** saved 4 µs of a request's 265, within the noise, and would double what the disks take.
- **Merged epochs for the spared backup were not built.** Feeding it each epoch costs the backups 14 µs a request more than batches do, so batches already have the saving in wake-ups and flushes. What is left goes by the byte, and is under half of the backups' 15 to 27 µs.
  To merge, the primary would have to parse, combine and pack each epoch again, which by the table costs about as much. Its log would also no longer match the others' entry by entry.
- **Sixteen services** have a round of about 3 ms of CPU in each 12, on cores that are 80 to 90% busy. For a p99 of 25 ms they would need about the period and the idle share that twelve have, and so a quarter less CPU.

## Overload, and heavy neighbours

Nothing was built for either.

- **Offered twice its most,** in one run of 4 s with heaps of 20 MB, the machine answered 87% of it. The quiet service had p99 of 41 ms, and nothing failed over. That is [as before](growing-buffers.md), and misses 90% and 25 ms.
- **Beside twenty heavy writers** one run had p99 of 3.3 s and one failover, with under three cores busy. It took turns among switches, and had the first new rule. Neither skipping flushes nor keeping to the other half of the cores brought p50 under 140 ms.
  Fewer turns on the disk changed little, and this may be why: a booking ends 50 ms from now at the latest, so with enough slow writers each goes every 50 ms, whatever their share is.
  With eight of them on three cores of a busy machine, the disk took 491 MB/s, 372 with a limit of 250 ms, and 389 with 1 s. The neighbour's p99 was 17, 13 and 21 ms. Three services failed over in that run, under we don't know which limit, so it was left as it is.

## An independent check, by a model

**The curve.** Eight services paid 11% more CPU for next to nothing at p99. A larger dividend can't mend that: 1 ms gives eight their old period, and two theirs as well. So the curve is steeper where there is room.

| Period in ms, by arithmetic | Idle share | The old rule | 0.5 ms divided | 1 ms divided | **Halving** |
|---|---|---|---|---|---|
| Two services | 0.72 | 2.0 | 0.9 | 1.8 | 1.0 |
| Eight | 0.36 | 4.5 | 2.4 | 4.8 | 4.8 |
| Sixteen | 0.15 to 0.2 | 6.0 to 5.6 | 12 to 10 | 12 | 12 to 9.7 |

Where eight services leave over 39% idle, as on faster cores, they still get shorter rounds than before, and pay for them.

**Two attempts to measure it failed,** since the host was overloaded: the cores waited for it for up to 180 s a run. In the second, 4ed835b2 alternated with a halving for each 15%, with heaps of 20 MB.
Eight services took 0.961, 0.948 and 0.954 cores each before, and 0.952, 0.912 and 0.950 after. Their cores were full and p99 was 170 to 1,044 ms, so that says nothing of the curve's middle.

**Heavy neighbours,** in the first attempt, with `bench alone --heap 100M --test neighbours --duration 6s`. Clusters of runs that had timed out may still have been running beside these.

| | p99 beside them, ms | Failovers |
|---|---|---|
| 4ed835b2 | 163, 214, 233 | 0, 0, 0 |
| c665a73e, with that halving | 249, 834, 179 | 0, 0, 0 |
| That, with bookings of the disk up to 500 ms | 3,899, 31, 3,441 | 0, 0, 0 |

So the failover did not come again, and longer bookings are no remedy. **The cause of the stalls of over 3 s is not known.**
