# Redis's save, Java's collector, and a thousand threads
Area: Running a program

- **Problem.** Redis's background save never finished under load, and Java and a thousand threads were slow.
- **Choice.** Give a saving child a counted share of the supervisor, and another core.
- **Result.** The save finishes. Java and a thousand threads still missed their targets for p99.

Three kinds of ordinary server have benchmarks of their own (`make bench-programs`). All figures are from 8-core AMD virtual
machines in `disk` mode, where the reference load alone takes nine tenths of the core that a service's traps share. Such machines
differ much among themselves, so we compare only within one. Figures are of single runs unless it says otherwise.

## A child that saves the heap

**It never finished.** After 94 s of a 2 GB `BGSAVE` the child had touched 13 MB. Background threads were allowed the first tenth
of every 5 ms, by the clock. We take it that the child was started in its slot and stopped for a cut before it had got anywhere.
Its share is now counted by the traps that were served (`Allowance`). It also read the heap in hash order, with a fault for each
page. A background thread now gets the 64 pages around each: the faulting part of the save takes 35 s. (Reading around only once
an eighth of a granule had been touched took 70.) Files report a larger `st_blksize`, so that stdio writes twice as much at a time.

**Then clients waited,** with p50 going from 4 ms to 15-19. We guessed that the child's part in every epoch was to blame, and had it
work 1 ms in 5 (b1718bf). That guess was wrong: with no headroom, a little extra work does as much harm as a lot. A profile also
showed the child running on the supervisor's own core. With a 60 MB heap:

| | the save takes | p50 | p99 | max, ms | MiB to a backup |
|---|---|---|---|---|---|
| all the time | 3.2 s | 19 | 50 | 68 | 113 |
| all the time, on another core | 2.7 s | 16 | 30 | 34 | 99 |
| in bursts | 15.3 s | 16 | 31 | 57 | 268 |
| in bursts, on another core | 14.6 s | 14 | 28 | 37 | 271 |

We kept the other core, with the share above, and dropped the bursts.

**The file was 40 MiB, so was the heap shipped again?** No: a fork travels as an operation. Without compression a backup
gets no more than the file. The rest is Redis's compressor, which rewrites 256 words of a
256 KiB table for each value. Every epoch ships those, so the shorter the epochs, the more bytes. Avoiding it would take epochs that
leave out a process that clients haven't heard from, and so knowing which of the kernel's state that process has touched. Not built.

At 2 GB, with a file of 1,386 MiB. One backup kept its files in memory, since three replicas' logs filled the machine's disk.

| | the save takes | p50 | p99 | longest wait, ms | MiB more than usual to a backup |
|---|---|---|---|---|---|
| native | 19 s | 0.08 | 0.34 | 67 | |
| Understudy | 210 s | 13.7 | 33.6 | 71 | 8,566 |
| Understudy, `rdbcompression no` | 127 s | 2.5 | 9.5 | 29 | 1,345 |

## Java: missed

Natively p99 is 0.2-0.3 ms, and the longest wait 30. Ours is 515 ms, all of it the collector's pauses: 130-600 ms every
14 s. The load leaves about one live value in each page of the nursery, and moving it writes to that page. So a pause costs every page
of the nursery once more, at 15-20 µs for the fault, the scan, the comparison and the shipping. The profile of that is flat. p99 within
20 ms needs pauses to take under 1% of the time, and so under 6 µs a page.

| | p50 | p99, ms |
|---|---|---|
| writes trap | 11.9 | 2,640 |
| writes go to drafts (two machines) | 10.7, 9.5 | 378, 515 |
| drafts, on a slower machine, 200 s | 15.0 | 656 |
| the same, with a nursery of 700 MB in place of 100 | 16.2 | 2,781 |

A larger nursery makes pauses as much longer as rarer, up to 3.5 s. On a busy Intel machine in `memory` mode, p50 was 2.7 ms and p99 289.

## A thread for each connection: missed

| | p50 with 64 / 1,000 | p99 with 64 / 1,000, ms |
|---|---|---|
| writes trap | 4.7 / 18.8 | 12.9 / 1,133 |
| drafts (medians of three) | 1.3 / 1.9 | 2.6 / 8.0 |
| the same, on another machine | 1.7 / 2.5 | 5.1 / 27.7 |

The median is within the factor of two, and p99 is not. Nothing in the profile grows much with the number of threads: context switches
are a quarter of it either way, and look-ups in the kernel's tables go from 2% to 5%. We think that what differs is recovery from a
hiccup. With 64 pipelined connections a backlog is served several requests to a `read`; with 1,000, each request still costs two traps.

We suspected a convoy behind a thread that a cut had stopped with a lock held, and let such a thread keep its place in line:
p99 of 24 and 42 ms, against 15 and 20 without. Then we suspected the second CPU, and kept it unused while the first thread
was sending and receiving: 60 and 115 ms against 63 and 69, on a slow machine. Neither was kept.
