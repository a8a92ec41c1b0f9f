# 32-bit programs
Area: Running a program

**In short.** Translate each call once at entry, describe each layout once, and emulate segments.

**The problem.** Many servers that can't be rebuilt are for i386, and the sandbox refused them. Their calls have other numbers, registers and layouts, and their threads find their data through segments.

**A call is translated once.** At entry it becomes the x86-64 call that does the same, and is kept in r8 to r15, which a 32-bit program can't see.
So a blocked call is saved, restored and made again with no new record, and each call's logic is written once. A second table of calls would have doubled the logic.

**A layout is described once.** Each structure that differs lists its fields for a `Converter`, and that one list reads it, writes it and gives its size.

**The way in.** Each process has a vDSO page, saved with its memory, which makes a far jump to 64-bit code. A much-used `int 0x80` is patched to go there. The kernel's address is in r14 and the carrier's in r15.
A first probe kept these behind fs, which some programs use themselves. A thread that is stopped in the gate goes on at an `int 0x80`, so no image depends on the gate's code.

**Segments are the host's.** A carrier installs its thread's three entries of the global table. At first they were emulated, to spare a host call at each change of thread, and [that gave wrong results](../bugs/reloaded-selector.md).

**Hosts.** Linux can be booted without 32-bit calls. So they are a feature, `ia32`, which placement treats like one of the processor's.

**What it costs.** These are from a development build on a busy AMD machine, so differences of 20% mean little. Times are in ns.

| | `getppid` | `clock_gettime` | `send` and `recv` | `sendmsg` and `recvmsg` |
|---|---|---|---|---|
| 64-bit, native | 211 | 30 | 1,649 | 1,961 |
| 64-bit, sandboxed, an earlier build without i386 | 514 | 423 | 2,436 | 2,390 |
| 64-bit, sandboxed | 379 | 324 | 2,012 | 2,469 |
| 32-bit, native | 254 | 37 | 2,039 | 2,355 |
| 32-bit, sandboxed | 458 | 1,085 | 2,195 | 3,355 |

The earlier build differs in other ways too, so its row shows only that nothing was plainly lost. `getppid` by `int 0x80` takes 4,906 natively, 483 once patched, and 11,093 if it traps.
The 32-bit clock takes the kernel's lock, which the 64-bit one does not. That is the next thing to mend.

Those figures are from before segments were the host's, which adds 4.7 µs there to each change of thread.

With that, a release build without its profile ran the reference load on four cores, in `memory` mode, each size in turn, three times for 8 to 10 s. Other work filled the rest of the machine.

| Program | p50, ms | p99, ms | Cores in all |
|---|---|---|---|
| `c-threads` | 6.2, 6.2, 5.8 | 15.4, 14.0, 13.7 | 0.97, 0.89, 0.83 |
| `c-threads32` | 5.5, 6.6, 6.8 | 13.4, 15.6, 17.5 | 1.04, 0.94, 0.91 |
| `c-forks` | 6.4, 6.0, 6.0 | 17.3, 12.8, 13.1 | 0.88, 0.86, 0.82 |
| `c-forks32` | 7.1, 5.6, 5.5 | 19.4, 12.4, 12.9 | 0.87, 0.89, 0.90 |

The aim was 1.2 times the 64-bit figures. The medians meet it, and one pair's p99 does not (1.28). In `disk` mode, on a shared disk, the threaded servers' p99 ranged from 13 to 225 ms, and told nothing.
In one run of a development build that filled its two cores, `c-threads32` had a p99 of 356 ms against 134.

**Tests.** All of `tests/syscalls` is also built with `-m32`, but for three cases about x86-64 itself. `tests/syscalls/i386` has the calls and layouts that only old C libraries use.
These 1,161 runs take 350 s of CPU, beside 450 s for the 1,122 of 64 bits.
libuv's tests give 398 of 398 in both sizes, sandboxed and with restores. Of the Open POSIX Test Suite's cases that pass natively, 1,359 of 1,361 pass both ways on i386, and 1,360 and 1,358 of 1,362 on x86-64.
That was at idle priority on a loaded machine, and each failure is among the known ones.
Fuzzing found no failure in 14,628 guided runs of calls, 192,036 of executables, 300 seeds of random calls and 3,000 of random machine code.

An independent check by a model ran 12,400 children of junk code, which harmed nothing, and took a 32-bit server through 13 faults with the answers that Linux gives. It found the bug with segments.

Debian's i386 builds of 28 servers each served four clients, with a restore every 100 ms, in an image that had nothing of 64 bits. NSD and Unbound would not start without `IPV6_MTU`, which is now taken.
Four others passed a limit of two minutes at idle priority, and ended rightly in 45 to 85 s on cores of their own.

**Not tried:** an Intel processor, a host that really lacks 32-bit calls, and an old 32-bit glibc itself.
