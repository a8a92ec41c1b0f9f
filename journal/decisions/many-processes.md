# Starting a thousand processes
Area: Epochs

- **Problem.** A flood of 1,000 connections kept a forking server's last client waiting for 2 to 4 s. With a semaphore, 1,000 children carried 1,000 to 2,700 requests a second, and almost none for 4 s after a crash. Earlier profiles had been flat.
- **Cause.** Timing each of the supervisor's requests, and not its CPU, showed five things, most of them waits.
- **Result.** The flood takes 1.2 to 1.6 s. See [the end](#together) for the rest.

All runs had four cores of an AMD guest whose idle time went to compilers, so compare only within a table.

## What was found

| | How it showed | The change |
|---|---|---|
| Each host process takes five of the supervisor's descriptors. Whenever their table doubles, Linux waits for an RCU grace period. | Single requests for a process took 23 ms, 200 ms and once 1.25 s. | Room for 1,024 is made while the replica has one thread, which is free. From 24 processes on, another thread makes room for all. |
| Each process maps the kernel's heap by its own faults, 16 small pages at a time. | That was 13% of the program's CPU with 1,000 children. | From 24 processes on the heap lies in huge pages: 4%. Backups enter it in their warm processes. |
| A cold turn takes over 1 ms, and the parent never blocks. So all passed for computing, and were no [relay](relays.md). | **One core was twice as quick as four.** | While eight spaces are in line, the first 3 ms of a first turn don't count, nor do forks, and they begin a relay at once. |
| Fault logs were allowed for by the replica's cores, and Linux goes by the machine's. | Only 927 children had processes, and the rest took turns for good, at a fifth of the time. | Count as Linux does. |
| A child that lost its CPU with the semaphore held went behind a line of 500 cold ones. | No answer for 1.75 s. | It counts as awaited, as a lock's heir does. |

Host processes still refuse huge pages, which would [hide writes](private-pages.md). They map the large ones by small entries, so the TLB gains nothing.

| The sandbox alone, 200 MB of shared memory, six floods each, by turns; s | The last first answer | The last close |
|---|---|---|
| Before | 4.2, 3.0, 1.7, 3.9, 3.8, 4.3 | 1.0 to 1.5 |
| Descriptors and the heap | 2.0, 1.5, 1.7, 2.2, 3.5, 3.2 | 0.8 to 1.3 |
| And a relay from the start | 1.2, 1.2, 1.5, 1.6, 1.3, 1.5 | 0.5 to 0.9 |

The first two changes were not timed apart, nor were the last two of the five.

**In vain.** Excusing only the children's first turns gave 2.8, 1.6 and 2.1 s, against 2.4, 1.9 and 2.3. The parent still counted as computing, and while any thread does, woken ones get further cores.

## Together

Protected, with 1,000 children and a semaphore, asked for 4,000 requests a second for 30 s, with a crash in the 19th. The builds ran by turns on a quieter machine, and differ by other changes too.

| | Before | After |
|---|---|---|
| Answers a second, over the whole run | 3,007, 3,030 | 3,993, 3,991 |
| In the third second after the crash | 1,722, 1,522 | 6,100, 4,988 |
| The longest wait, s | 2.4, 2.5 | 2.4, 2.0 |
| The promise check's `flood`, once each on eight cores: the longest wait, s | 1.6 | 1.3 |

**Cost.** The first 4 s still go to making processes, at 600 to 1,100 answers a second. It used to be 3 s, so a crowd that all stays busy does a little worse at first.

## A later profile of a forking server

With 64 clients that each ask eight times, it takes 330 to 350 connections a second, where the target is 1,000. The primary's thread has 0.48 of a core and the program 0.42, in series, while over half of four cores is idle.
Each connection costs about 70 `ioctl`s and a dozen hand-overs. No function has over 3% of that but the host's switches, so the target needs cuts that run beside the program, and no tuning will reach it.

Opening a crowd's hot pages after two writes, and cooling them at only one cut in 32, gave 360 and 381 connections a second against 332 and 347. PostgreSQL had 2,081 and 1,412 selects a second against 1,531 and 1,920,
on an overloaded machine. That showed too little to keep it.
