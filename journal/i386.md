# 32-bit programs

**The problem.** Many servers that can't be rebuilt are for i386, and the sandbox refused them. Their calls have other numbers, registers and layouts, and their threads find their data through segments.

**A call is translated once.** At entry it becomes the x86-64 call that does the same, and is kept in r8 to r15, which a 32-bit program can't see.
So a blocked call is saved, restored and made again with no new record, and each call's logic is written once. A second table of calls would have doubled the logic.

**A layout is described once.** Each structure that differs lists its fields for a `Converter`, and that one list reads it, writes it and gives its size.

**The way in.** Each process has a vDSO page, saved with its memory, which makes a far jump to 64-bit code. A much-used `int 0x80` is patched to go there. The kernel's address is in r14 and the carrier's in r15.
A first probe kept these behind fs, which some programs use themselves. A thread that is stopped in the gate goes on at an `int 0x80`, so no image depends on the gate's code.

**Segments are the host's.** A carrier installs its thread's three entries of the global table. At first they were emulated, to spare a host call at each change of thread, and [that gave wrong results](bug-reloaded-selector.md).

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

A release build ran one service on three cores, with 20 MB and 4,000 requests a second, three times for 5 s. Other work shared the machine.

| Program | p50, ms | p99, ms | Cores in all |
|---|---|---|---|
| `c-threads` | 5.0, 5.5, 5.2 | 13.4, 15.5, 14.5 | 1.22, 1.31, 1.28 |
| `c-threads32` | 5.4, 4.6, 4.4 | 18.6, 18.0, 11.7 | 1.27, 1.17, 1.12 |
| `c-forks` | 5.3, 12.2, 9.8 | 39, 93, 45 | 1.18, 1.62, 1.50 |
| `c-forks32` | 8.5, 6.5, 6.8 | 38, 25, 74 | 1.50, 1.39, 1.40 |
| `go`, once | 5.1 | 21.3 | 1.33 |
| `go32`, once | 3.7 | 9.9 | 1.05 |

In one run of a development build that filled its two cores, `c-threads32` had a p99 of 356 ms against 134.

**Tests.** All of `tests/syscalls` is also built with `-m32`, but for three cases about x86-64 itself. `tests/syscalls/i386` has the calls and layouts that only old C libraries use.
These 1,161 runs take 350 s of CPU, beside 450 s for the 1,122 of 64 bits.
Built for i386, libuv's tests gave 398 of 398, sandboxed and with restores. The Open POSIX Test Suite gave 1,354 and 1,358 of 1,360, at idle priority on a loaded machine.
Three of those failures were not expected: `mq_send.5-1` and `mq_timedsend.5-1`, whose source shows a race of their own, and `timer_settime.6-1`, which depends on timing. Run once more, on cores of their own, all three passed.
Fuzzing found no failure in 14,628 guided runs of calls, 192,036 of executables, 300 seeds of random calls and 3,000 of random machine code.

An independent check by a model ran 12,400 children of junk code, which harmed nothing, and took a 32-bit server through 13 faults with the answers that Linux gives. It found the bug with segments.

**Not tried:** an Intel processor, a host that really lacks 32-bit calls, and an old 32-bit glibc itself.
