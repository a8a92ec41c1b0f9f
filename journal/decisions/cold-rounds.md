# What a round's fixed cost is made of
Area: Epochs

- **Problem.** A full machine took 0.60 cores a service, where the target is 0.5. About 46 of a request's 149 µs were its round's fixed cost of 0.9 ms, which is nearly all that a light service takes.
- **Choice.** Use freed blocks again at once, split cold blocks out of hot functions, and gather less in huge pages. Fetch no code ahead, and leave scheduling to Linux.
- **Result.** About 4% less in the replicas. **The target is missed,** and no structure that we tried comes nearer.

All figures are from an AMD Zen 5 guest whose other cores were full of compilers, with the threaded server, a fixed period, a release build with a somewhat stale profile, and logs in memory unless a disk is named.

**Method.** Like runs differ by a tenth, even side by side. So variants took turns in one running cluster, through words that a tool wrote into its processes. Turns of a second still made gains of 9 to 11% out of noise.
Turns of 60 ms under an even load repeat within about 2%.

## The profile

At 4,000 requests a second, with 19 in a round, in percent of each process. This build had no profile.

| The primary, 60 µs a request | | The program, 54 | | Both backups, 27 | |
|---|---|---|---|---|---|
| Comparing and patching pages | 17 | Its own code, and entering and leaving the kernel | 31 | QUIC, AES and UDP | 36 |
| Protecting, counting faults, lists | 10 | Its calls | 21 | Applying | 21 |
| QUIC, AES and UDP | 15 | TCP, outside calls | 11 | The log | 14 |
| Taking input | 10 | Write faults | 11 | Waking | 7 |
| Releasing output | 8 | Saving records and registers | 8 | The rest | 22 |
| Records and file writes | 8 | Scheduling and the clock | 9 | | |
| Sleeping and waking | 7 | The rest | 9 | | |
| The log, and packing | 9 | | | | |
| The rest | 16 | | | | |

No function has more than a fifteenth of any of them.

## Fetching cold lines ahead: lost

A probe ran 290 kB of straight code, in pieces of three lines, after sleeping for 4 ms. In µs:

| | Fetching | Running |
|---|---|---|
| Spread over 4 MB; the same in huge pages | | 411; 338 |
| Within 600 kB; again at once | | 212 to 252; 7 |
| After prefetch instructions for all 600 kB | 8 to 28 | 121 to 190 |
| After plain loads | 49 | 28 |

The processor drops most of a long run of prefetches, and loads promised a third of the time. **That was a wrong guess about the product.**

| µs a request: program, primary, backups | At 4,000 a second | At 500 |
|---|---|---|
| As it was | 58.4, 63.3, 22.1 | 154, 277, 103 |
| Loading a list of code's lines, from 40,000 samples, as a round begins | 58.5, 62.9, 21.0 | 142, 269, 99 |
| Loading the kernel's heap, up to 1 MB | 63.3, 64.6, 21.3 | 180, 278, 104 |
| Leaving fewer pages open | 61.3, 63.3, 22.4 | 154, 274, 105 |
| **Freed blocks used again at once** | 59.4, 62.4, 20.6 | 151, 267, 101 |
| *Another run:* as it was | 56.5, 59.9, 21.4 | 145, 258, 94 |
| **Freed blocks used again at once** | 55.5, 58.7, 19.7 | 145, 255, 96 |
| That, and a list that each thread learns by sampling itself | 55.5, 59.9, 20.4 | 142, 255, 93 |
| That, with the lines that its registers pointed to | 53.5, 59.5, 20.0 | 137, 251, 92 |

Up to 3% does not pay for a sampler in every replica. The loads took an eighth of a light primary's own time, and the rest stayed spread over the same code.
We take that for branches with no history and for data that follows pointers, but the machine has no counters to show it. Without a profile the list gained about a tenth at 500 a second, side by side, so the compiler's layout already has most of it.

Loading the whole hot section would need no sampler. Even with a strict split the kernel's part had 320 kB, and it lacks whatever has changed since the profile, so that was not run.
A private copy of the executable in huge pages made backups a sixth dearer, since replicas then share no cached code.

**Splitting cold blocks out of hot functions** shrinks the hot section from 2.7 MB to 1.3. In four pairs side by side the primary took 2.5 to 5% less, and the others about the same.

## Huge pages were gathered all at once

Six seconds into a load, every replica collapsed 20 to 50 MB of its heap. In a guest whose host must first find the memory, each huge page takes up to 7 ms. That was 12% of three cores for 4 s in one profile, and a fifth of the primaries' long waits for a core in another.
Half of those bytes were epochs in the log. Now only the small blocks' part is gathered, and each page is followed by a rest of a hundred times as long.

Its gain at p99 is **not shown**. On a host with resident memory, two runs with rests had 15.7 and 24.9 ms, and two without had 13.3 and 10.7. That host had been withholding much CPU minutes before.

## Scheduling: no gain

Six services on six cores, at 3,000 a second, with a disk. Primaries waited for their cores as long as they ran, behind gateways, their own programs and backups. Median of each second's p99, in ms:

| As it is | Backups yield between slices | Short time slices for primaries | All in real time | The period counts from the last intake | No further intake |
|---|---|---|---|---|---|
| 15.4; 20.6 | 13.9; 23.0 | 13.3; 22.3 | 16.1 | 15.8 | 18.3 |

## The period on a crowded machine

Four services on three cores at 3,800 a second, which is about ten on eight, with a disk:

| The period is at most, ms | 4.5 | 6.2 | 9 | 13 |
|---|---|---|---|---|
| p50; median of each second's p99 | 5.5; 17.7 | 6.4; 15.9 | 7.7; 16.5 | 7.8; 16.8 |
| µs a request, in all | 152 | 145 | 138 | 137 |

The optimum is wide, and the rule's 5.3 ms lies in it. A period near 9 ms would bring a full machine to about 0.5 cores, but p99 is about 5 ms more than the period, so the two targets exclude each other at today's costs. We kept the latency.
For the same reason a light service now gathers for 6 ms and not 7, which by arithmetic costs it an eighth more CPU.

## The tail of a commit is the disk

One service with a disk, 766 epochs from a trace of system calls, in µs:

| | Median | p90 | p99 |
|---|---|---|---|
| The cut | 392 | 617 | 908 |
| Sending | 100 | 230 | 440 |
| Until both disks have flushed | 620 | 1,396 | 3,135 |
| Releasing | 149 | 259 | 1,425 |

In eight of the nine slow ones that we read, a write with its flush took over 1.3 ms. An epoch that takes the spared backup's batch along is only 0.2 ms slower.

## The bytes on the disk

Each replica writes 2.4 kB a request to its log, and 3.4 with checkpoints: 13 MB/s at 4,000 a second. Half of the log's bytes are the double of each batch, which tells damage from a torn write with one flush.
A block of parity would survive only one bad block, and a second flush would lengthen every commit. So they stay.
