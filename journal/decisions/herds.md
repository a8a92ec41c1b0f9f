# Waking only those that can go on
Area: Running a program

- **Problem.** A server with a process for each connection and one semaphore answered 150 requests a second of 4,000. Each `semop` woke every waiter of the set, and each
  of those read its operations again through the supervisor. After a failover, 500 children took 23 s to get their host processes.
- **Choice.** Whoever changes a semaphore carries out its sleepers' operations. Other herds are woken one at a time. A process that has shown itself busy gets a host process at once.
- **Result.** 100 processes with a semaphore carry all 4,000 a second.

Figures are single runs of the development build, in the sandbox alone, on four cores of a very busy AMD virtual machine.

## Semaphores

A sleeper's operations are kept in a table, and it waits on the member that holds it up. A change looks only at that member's line, and stops when the value is used up.
Letting the first sleeper merely try again, as a futex does, would avoid convoys. It was not built: programs can see that Linux hands the value over, by `GETVAL` and by taking turns.

## Other herds

`accept`, reads, `epoll_wait`, `poll` on a socket, file locks and message queues share one rule (`kernel/src/wait/herds.rs`). News picks the first sleeper that could go on, judged
without touching its memory. The next is picked when that one has made its call, has ended or has been stopped. The pick is saved, so a failover can't drop it.
A call that needs more than the judgement sees, such as `MSG_PEEK | MSG_WAITALL`, wakes all the rest, as before.

This replaces making a whole herd's calls on the waker's carrier, which cost each sleeper a call and a record for each event, and the winner a slow way into its memory.
Stopping at the first sleeper that blocks again would need no judgement, but is wrong where sleepers want different things, as with ranges of a file or types of message.

| One handover, µs | 2 sleepers | 100 |
|---|---|---|
| a futex, for comparison | 12 | 59 |
| `semop`; before, 140 to 190 and 3,400 to 4,900 | 24 | 116 |
| `msgrcv` | 89 | 153 |
| `accept` | 49 | 226 |
| `poll` and `accept`; before, 2,200 with 100 | 80 | 300 |

What still grows is the cold cache of a process that has slept for long. Workers that each have an epoll of their own on one listener are still all woken, as on Linux without `EPOLLEXCLUSIVE`.

## Host processes

Passing a host process on costs about 2 ms, and making one about 4 with its first faults. Making was held to 20 a second, so a thousand busy children paid 2 ms for each request for most of a minute: 417 answers a second.
Now a space gets its own once it has lost two, or has used 5 ms of CPU. The second survives a failover, since run times are saved. A flood of children that need one turn each still passes a few on.

| Protected, a process for each connection, one run each | |
|---|---|
| 500 at 2,000 a second with no lock: seconds under 90% of that after a crash | 2, where it was 22. The longest wait was 2.0 s |
| 1,000 at 4,000 a second with a semaphore | 1,600 to 2,500 a second, and 6 s at under 600 after a crash |

**The second is a miss.** Once the semaphore has a convoy, each answer waits for one process to wake the next on an idle core. On this crowded host the waker paid 48 µs for that and the woken one 36, and a whole handover took about 600.
Keeping such a service's processes on one core should mend it, and was not tried. Nor was holding other processes back while a lock's heir wakes, which would slow pools of workers that sleep on a counting semaphore.
After a crash, a thousand processes are made in series, with a flat profile. Its largest part is the host's mapping of the kernel's code and heap as each first touches them.

The limit on host processes went from 1,024 to 4,096. Their carriers' places then need 256 MB, so the empty range that gs bases point into moved below the kernel.
In the sandbox alone, 2,000 new children with no lock answered about 270 a second for 20 s, until each had its process, and then 1,400 to 2,900. The longest wait was 14.7 s. 4,000 were not run: the host's limit on descriptors allowed 2,500.
With so many in line, the scheduler's search for the briefest sleeper is the largest item in the profile, at a sixth of a core under the kernel's lock. A heap ordered by sleep would end that.
