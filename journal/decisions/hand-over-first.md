# A drain hands over first, and a reboot keeps its seats
Area: Operating and security

- **Problem.** The drain of a full machine kept clients waiting for 3 to 4 s, and a reboot copied twice what a machine holds.
- **Choice.** Hand each primary to a backup that exists, one at a time, and copy afterwards. For a reboot, only hand over.
- **Result.** See [the figures](#figures). The order alone does not reach the target of 100 ms.

## The order

The controller used to replace the drained node in up to four services at once, and often named the newcomer as the next primary, since it had the fewest.
So each handover came straight after a copy, beside three other copies, to a replica that had only just caught up. A new primary starts cold, and has a backlog
to work off. It got the fewest spare cores just when it needed the most.

Now `placement/handovers.rs` only sets `hand_to`, which replicas already followed for balance. A node is an end of one handover at a time, for balance too.
The drained node's copies begin when it leads nothing. Replicas did not change.

A primary that keeps its seat takes `hand_to` as a wish, and gives up on a slow successor. So the old way stays as the fallback: after 3 s the service is moved with its
primary, which then must leave, tries each backup in turn, and waits longer for each. That timer guards no safety. The old way is also taken at once if no backup's node has the cores.

Not taken: a flag in the signed record that makes the primary resign. It would spare the timer, and would change the record, its signature and the simulator's control.

**Cost.** The handovers come before the copies, and not beside them. If the newcomer has far fewer primaries than the backups' nodes, as a spare in a cluster of four has,
balance later hands some on to it, so those services stall twice.

## Maintenance

One key for each node says until when its seats are kept. The refusal is judged inside the same guarded change as any other decision, so two at once need no lock of their own.

A further loss could have been judged for each service. But a service of three copies that loses a second one has no majority, and can't be repaired. So the loss of any node that has a seat ends
the keeping for all. At four crashes for each machine and year, that turns about one quarter of an hour's maintenance in thirty into whole copies, in a fleet of 300. The key stays until `--done` or its time, since the operator may be about to reboot, and a
second `maintain` must still count on that.

## Figures

`bench machine --test drain --heap 100M --rate 1500`, once each, on a machine whose other cores were all busy. They are no fair pair: the second is a test build, with other changes too.

| | longest wait, ms | longest silence | median service's p99 before the drain, and during it | the drain, s |
|---|---|---|---|---|
| before | 755 | 540 | 81, 305 | 11.1 |
| handing over first | 644 | 447 | 62, 84 | 11.6 |

Bystanders seem to suffer less. The longest wait is mostly one silence, which the order can't shorten: that needs a warm successor. At 3,000 a second this machine was overloaded before the drain began.

A node that was away for a minute, from a service of 128 MiB that took 200 requests a second, received 16 MB on its return.

## Not done

One busy connection magnifies a backlog. The threaded server passes each request through two futexes, and each wake goes to the back of one queue. So a connection with 8% of the requests
gets a 64th of the turns. Letting a woken thread inherit its waker's slice would help only until a round takes about twelve slices. Beyond that, threads would have to run in the order of their oldest unread input.
[A faster line](../runs/stall-timelines.md#the-busiest-connections-share) was built instead, later.
