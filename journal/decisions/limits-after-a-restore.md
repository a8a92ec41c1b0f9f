# The memory limit, before and after a restore
Area: Running a program

- **Problem.** A failover killed a program with 400,000 small files "for its memory limit", and `--memory` didn't count the kernel's objects.
- **Choice.** Our own shortages are cured or become the machine's fault; objects are counted from the tables' contents; a restore forgives what a copy adds.
- **Result.** That program answers 0.08 s after a crash, and a million sockets under `--memory 32M` end in `ENOMEM` at 32 MB, and not at 1.3 GB.

## What a restored replica met sooner

**Places in the memfd.** Each 2 MB granule that is written takes one of 393,216 places, even for a one-byte file. Each replica
gives them out in an order of its own, so on the backup the files had them all, and the program's heap had none. The shortage was then reported
as the program's. Now a granule that must be mapped takes the place of one that isn't, and if all are marked as mapped, every window is closed first.
What is left is an error of the machine, and so a failover.

Keeping some places for mappings was the other option. It only moves the line: the old primary could use both pools, and the new one need not have them.

**Pages that processes share.** Found by reading. An export compared each process with the one before it alone, so a page that workers 1 and 3
shared, and worker 2 had written, was sent twice. In a test with ten children, 4 MB became 25 MB. An export now knows every relative's frames. A page
that has moved (`mremap` after `fork`) still arrives twice, since sharing is sent by address. So each cut also records how many pages
counted, and a restore forgives any more than that. The program keeps the difference until the next restore, even if it frees those pages.

Looked at and found sound: windows and lent files (both are given up and made again), host processes (made only when a thread runs), buffers of pipes
and TCP (counted from the records), and TCP's timeouts (counted from the takeover).

## Counting objects

| Option | |
|---|---|
| Ask the allocator | Exact, but capacities differ after a restore, and so would the errno. |
| The size of the records | Known only at a cut, and a program can make a million objects between two. |
| A charge at each place that makes an object | Each new table would be another chance to forget. |
| **Each table reports rows × size** | Taken. `saved!` adds them up, so a new table counts by itself. Rows that own bytes use `Weighed`. |

Under `--memory 32M`, hoarding sockets, links, epoll interests and symlinks with attributes took the whole `sandbox` process to 32, 36, 55 and 59 MB.
So the count is an estimate, and can be short by nearly half.

The fuzzer checks at each of its restores that the count is unchanged.

The first plan counted all of TCP. Then a client could fill receive buffers or half-open queues until the program's next page fault killed it. So the
program pays a fixed price for each socket that it has open, and the rest is shown in `status` only.
