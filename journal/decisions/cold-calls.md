# Calls with cold caches
Area: Running a program

- **Problem.** A call of the threaded server took about 2 µs on a full machine, and a small fraction of that in a loop. Between two epochs a thread's registers and rows leave the caches, and each was waited for in turn.
- **Choice.** Fetch together what a turn, a packet and a run of records will need. Read the clock less.
- **Result.** About 5 µs less for a request in the program's process, and 2 to 4 in the primary.

Four threaded servers at a bursty 4,000 a second with one carrier each, development builds, on eight cores of a busy AMD virtual machine. µs a request:

| | programs | primaries | backups, which did not change |
|---|---|---|---|
| before | 67.6 | 93.8 | 34.1 |
| after | 62.5 | 89.4 | 33.4 |

The changes went in together, so what each gained comes from profiles of those runs:

| | before | after |
|---|---|---|
| A thread's vector registers and stack are prefetched as its turn begins, and compared in place at a save: time outside Rust code | 13.1 | 11.1 |
| The primary takes records in runs of 32, and fetches their places first: finding them | 2.6 | 1.9 |
| The same: decoding messages | 0.47 | 0.19 |
| A socket's read uses the turn's last reading of the clock: the stub and the host's clock code | 5.0 | 4.1 |
| A thread's and a connection's rows are read together: lookups | 4.2 | 4.3 |

**Not built.**
- *No `xsave` in calls that don't switch.* We guessed that the `xrstor`'s 2.6 µs were mostly the wait for a cold area, but 2.0 are left after the prefetch, and 0.8 for the `xsave`. Skipping them is safe only while no library in the kernel uses AVX, and BLAKE3 does.
- *One reading of the clock in a turn.* A turn can last for seconds, and nothing cheaper than the clock tells that it has. A timeout that counted from an old reading would end early.
- *Trapping `rdtsc` in the supervisor too,* so that a switch between the two writes no control register. It wakes from idle more often than it hands over, and would pay there.
- *Taking the housekeeping out of the primary's loop.* All of `replica-process` but its links was 1.2 µs of the primary's 72, and the budget 0.3.
- *Records compared in the kernel, and one buffer for packets.* Decoding is now 0.3 µs, and `bytes` 0.6. The kernel would need a second, equally cold copy of every record.

**What is left** in the program's 60 µs: 13.5 in the host (faults, clock calls, switches), about 6 in the program, 2.8 for vector registers, 8 in maps and trees, 3.6 in TCP, and a long flat rest.

**One connection** carried 94 MB/s down and 97 up with these changes, before links had threads of their own. The primary's thread was the limit, at 78% of a core beside the program's 23%:
a seventh of that was `memmove`, a twelfth the allocator, and a quarter the host. Nothing was changed for it.

## A second round: trees, allocations and the clock

We counted about 130 cache lines that a request touches of its own thread and connection, ten records, and nine readings of the clock. The guess was that these misses were most of the kernel's time.

| Change | In a profile of the program's process, of 39.8 before and 35.3 after |
|---|---|
| TCP's timers and the threads' alarms are leaves of a tournament tree in one array. A connection knows whether it is listed as due, and one event needs no tree | B-trees and TCP: 4.1 to 3.1 |
| An emptied byte queue leaves its room to the next | the allocator: 0.6 to 0.2 |
| A brief turn doesn't read the clock to wake a brief thread or to send, and shows its deadline only when it ends. The next thread is fetched meanwhile | the runtime: 5.2 to 4.5; the host: 11.5 to 10.4 |
| Vector registers are compared in place, and only the parts in use | no clear change |
| A private futex needs no look at the memory map, and no call looks whether its process is stopped until one has been | the kernel: 4.9 to 4.4 |
| In the image, a deleted record keeps its slot, and slots are two aligned lines | the replicas' code for records: 2.1 to 1.4 |

The program's own code, which did not change, was 3.3 and 3.1 in those profiles. Side by side on the same cores at 3,000 a second, the process took **79.2 µs a request before and 75.6 after**.

So the guess was wrong. By instruction, no load of data had more than 0.25 of those 35.3. The rest lies evenly over all of the code, which is what fetching instructions looks like. That led to [laying out the code](code-layout.md).

**Broken once.** When the tree of deadlines doubled, its new root was left to the next update, and that does nothing for a sleep that never ends. All other timers then stopped. An independent check found it.
Test: `deadlines_that_never_come_hide_no_other`.

**Not built.**
- *Restoring only the SSE registers after a call that doesn't switch.* `xrstor` is 1.2 of the 35.3. It would be right only while no library that the kernel links uses AVX, and nothing can check that.
- *One record for a thread* in place of four. A record costs the three replicas about 0.35 µs, so that is 1 µs a request for a migration across kinds.
- *Not trapping `rdtsc`* where no mapped code has its bytes. Switches and clock calls would lose about a sixth of the process's time, but those two bytes occur by chance in a few percent of all pages of code.

## A third round: less in each call

A call in the middle of a brief turn leaves timers, the choice of thread and the report to the supervisor for the turn's end, even if it has read the clock. It does them if input came or it woke a thread that isn't next anyway.
The scheduler looks only at the CPUs in use, and the last thread's vector area and the last row found are remembered.

In two runs side by side at 3,000 a second, the program's process went from 98.0 to 79.0 µs and from 86.6 to 80.6. The builds differed by other changes too, so that is not this round's gain alone. A forking server gained nothing.
