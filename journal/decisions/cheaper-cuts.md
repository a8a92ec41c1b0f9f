# Cheaper cuts
Area: Epochs

- **Problem.** With epochs of 3 ms, the cut took about a third of the primary's 92 µs a request. Large epochs spent much of their time in the host: one call to protect each page,
  and a fault for each page that changed during a checkpoint.
- **Choice.** Read each version of a page once. Protect crowds of pages by two scans. Use the places of spilled frames again. Patch and add pages on the pool's threads, on backups too.
- **Result.** Comparing costs half of what it did, and a small cut about what the bare model's does. **The aims for heavy writers are missed:** 250 to 355 MB/s are shipped, not 450, and a fill is hardly quicker.

All figures are from an AMD Zen 5 guest whose other cores were saturated by compilers. Each is one run unless more are given.

## The roofline

Small C programs, in µs for a page:

| Comparing two cold pages | |
|---|---|
| A plain loop | 1.40 |
| Copying one first, with whole pages fetched ahead, as before | 1.10 |
| **In place, fetching the next two line by line** | **0.91**; 0.93 with AVX-512 |
| Reading only one of them, as fingerprints of the image would allow | 0.53 |

A core reads 9 GB/s whatever it does. Fingerprints were not built: they would save about 2 µs a request, for 3% more memory and a comparison that is only probably right.

| Protecting, if one page in so many was written | 8 | 32 | 64 | 128 |
|---|---|---|---|---|
| A call for each | 1.36 | 1.38 | 1.22 | 1.21 |
| A scan, and a second that proves it | 0.18 | 0.56 | 0.90 | 1.55 |

A write fault takes 2.0, a first write 3.7, and finding memory for the page 5.

## The second scan

A scan fails to protect [a page that the host is moving](../bugs/moved-page.md). Afterwards such a page is either still absent, or back and marked as written. So a second scan lists the pages that are present and protected,
and only the other written ones get a call of their own. It asks for proof of safety, so whatever a host does with an empty entry costs a call, and never a write.

## What each gained

| | before | after |
|---|---|---|
| Comparing and encoding, by profile, µs a request | about 14 | about 7 |
| The sweeper of all three replicas, in a heavy writer's profile | 4.6 µs a page | no longer among the first sixteen threads |
| A signal for up to 128 faults, not 16 | 1.4 µs a request; about a tenth of a collector's time in the host | no longer among the program's first fourteen lines |
| Protecting beside the comparing: the pause for 770 whole pages, ms | 5.6, 6.1 | 5.3, 4.9 |

The scans and the backups' threads were not measured by themselves in the product. One pair of whole benchmarks could not tell the first row's gain from the noise.
A Java store of 512 MB with 50 MB/s of garbage had p99 of 131 and 149 ms before the rarer signals, and 100 after them, in a build that also had other changes to pacing and links.

With all of those changes, a test build alternated with the release build from before them, on eight cores of a quieter machine. It shipped 292 and 355 MB/s, against 246 and 222,
and filled 1 GB in 5.4 and 4.9 s, against 5.6 and 5.6. Java with 1 GB had p99 of 148 ms in one run of 20 s, where the aim is 100.

## What lost

| | |
|---|---|
| Leaving a page open if 7 of the last 32 epochs wrote it | A cut compared 126 pages, not 101, and had 30 faults, not 32. The primary took 114 µs a request, against 105. |
| Threads that find memory for the next granules of a fill | Filling 1 GB took 5.4 and 5.4 s, against 5.5 and 5.3. The program's faults took under half as long, and it waited for a core instead. The machine was nearly out of memory. |
| Cores of their own for the pool's threads | 248 MB/s, against 281, while the machine was short of memory too. |
| Waking all of the pool's threads at once, on top of that | 261 MB/s. |
| Sharing out the protecting | Two threads took 1.9 µs a page, where one takes 1.2 in the probe. They meet on the process's lock. |

## What is left

Four threaded servers at 4,000 requests a second, in µs a request, beside the bare model's:

| | | the model |
|---|---|---|
| The program's faults | 8.1 | 11 |
| Protecting, and counting unlogged faults | 4.1 | 7 |
| Comparing, undo and patching | about 8 | 6 |
| Lists, windows and granules | about 5 | in its scan |

So flat tables could gain 3 or 4 µs of the machine's 225, and were not built. Packing takes 2.4 more.

- **A collection** runs for three quarters of its pause, on four carriers, which spend half of that in faults. Unprotecting a granule ahead would cost about what its faults do, since a quarter of its pages are written.
- **A heavy writer** runs for 4 to 6 ms and stands still for 4, for each 3 MB. In a fill, three of eight cores were idle while the pool's threads waited for a core three times as long as they ran.
  The next step is to patch and add pages after the program has gone on, which would take half off that pause. It needs a quiet machine to be judged.
- The cut still runs on the thread that answers peers, for up to about 18 ms with these programs.
