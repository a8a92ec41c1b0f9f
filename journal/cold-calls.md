# Calls with cold caches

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
