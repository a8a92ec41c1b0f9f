# Keeping rebuilds out of the way of epochs
Area: Sharing machines

- **Problem.** After a rack is lost, whole images travel beside live epochs, and take cores and disk as well as the link.
- **Choice.** Copies have their own connections, and book one budget for each node. They slow down while they wait for cores, and are written to disk gently.
- **Result.** During a drain the median service's p99 was 11-15 ms, and not 22-41. The drain took twice as long. On idle cores a copy ran at its budget of 500 MB/s before this, and was not timed again.

A copy has its own connection and, at each end, a thread at nice 10. Only `Image::import` runs in the event loop, one chunk a turn. A receiver keeps to its node's budget by
reading slowly, so the two daemons need no agreement. The first 4 MiB are free, so a replica that was briefly away doesn't wait behind large rebuilds.

## Sharing the budget

Equal shares would finish every copy at the last moment, and a strict queue at both ends can deadlock. So three copies are favoured: those with the fewest current copies, and then the oldest.

At first the daemon gave each a fixed rate, and the others a trickle. What a favoured copy couldn't use, because its other end favoured another, was lost. Now all book their chunks on one time
that the node's replicas share, and the others go whenever nothing is booked. That is tested in simulated time, and has not been measured on separate machines.

## Yielding

`bench machine --program dispatch --heap 1G,200M --test drain` copies 2.4 GB to one node. Each line is one run, on eight AMD cores of a machine that ran two more such benchmarks.

| Requests a second, and disks | Copies yield | The drain, s | The median service's p99 before, and meanwhile, ms |
|---|---|---|---|
| 1,000, in memory | nothing | 8.6 | 5.1, 21.9 |
| | cores and disk | 17.8 | 4.7, 10.6 |
| 2,000, in memory | nothing | 7.4 and 7.7 | 5.2, 26.0 and 5.9, 41.3 |
| | cores and disk | 19.2 and 16.0 | 6.2, 11.9 and 5.7, 10.7 |
| 1,000, a real disk | nothing | 10.3 | 61.0, 28.4 |
| | the disk only | 14.9 | 8.0, 11.7 |
| | cores and disk | 19.3 | 8.5, 14.6 |

The 61 ms is unexplained. On the real disk, yielding cores showed no gain over yielding the disk alone; with single runs, the two shares are not known.

- **Cores.** A chunk is booked for at least four times as long as its thread has waited for a core, down to 64 MB/s for the node. A lower priority was not tried: the thread shares the allocator's lock
  with the event loop, and [priorities did little](fair-shares.md) against heavy neighbours.
- **Disk.** While another service on the machine has clients, a new replica writes its first checkpoint in the small steps of a background one, for up to 15 s.
- Nothing yields while the service has only one other copy, since clients may then be waiting. Nor does an increment yield its core.

## When the source is lost

The receiver goes back to the image that it had, and starts again from another replica (`drains::while_copying`). What had arrived is not kept: two replicas' images are of different epochs.
