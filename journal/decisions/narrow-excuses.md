# A mark excuses only its own bug, and tests that were wrong
Area: Testing

**In short.** A stall must begin in the fault, end soon after it, and show its cause.

## The problem

All three nodes were frozen for 40 s inside `shortages::*one_packet_in_twenty_lost::small`, whose own fault lasts 8 s. It printed "a client waited 43.6s" and passed.
A mark excused any wait of the whole load, for up to 300 s, whatever the cause. That freeze now fails the test by its wait.

## The rule

The load merges overlapping waits of over 3 s into spells. Each spell must begin in the test's fault and end soon after it, no wait may pass the bug's own limit,
and the test must see a sign of the cause (`excuses.rs`).

Judging single waits was considered first. It fails for a backlog, where requests that are sent after the fault wait behind those sent in it.
The window alone would not have caught that freeze, which begins inside the fault. The limit, the end and the sign each do.

| Test of | Was excused | Is excused | Sign |
|---|---|---|---|
| `long-lossy-path` | 90 s | 11 s, ending within 8 s of the fault | answers keep coming |
| `slow-disk-window` | 7 s | 7 s, begun in the fault | answers keep coming |
| `backlog-after-outage`, three tests | 20 or 60 s | the same, begun in the fault | answers keep coming afterwards |
| `far-backup-that-copies` | 6 s | 6 s, from the kill on | the copy has begun, and answers keep coming |
| `copy-of-many-files` | 300 s | 20 s, during the `cp` | no failover |
| `forking-flood` | 300 s | 30 s | no failover |
| `close-behind-a-child` | 300 s | 30 s | the child has just saved, and others were served in time |
| `too-many-windows`, `cold-mapped-file` | any time | 30 s, 7 s | no failover |
| `client-back-off` | 90 s | the outage and 3 s | a client with a capped timer is served in time, as before |
| `fatal-input` | any silence | the same | `status` says that the program keeps failing |
| `stray-write` | any difference between copies | only without protection keys | |
| `unexplained-stalls`, `young-java`, `late-second-load` | 10, 20, 300 s | nothing: they never showed their bugs | |

"No failover" is a weak sign: it rules out one other cause. A freeze of all nodes that stays within such a test's limit could still pass.

## Tests that were wrong

| Test | What was wrong | Now | Why it is as strict |
|---|---|---|---|
| `restarts::beside_a_dead_machine_the_other_*` | Old requests satisfied its wait for 200 answers, so one wait could span two losses of the majority | After that wait, every request is answered before the next restart | Same faults, load at each fault and limit, and still no outage. A twin, `*_a_restart_may_come_before_*`, keeps the old timing, and gives what still waits 3 s from each restart |
| Polls of `fleet()` | One error of etcd, after the client's 10 s, ended a poll that had 90 s | Inside `await_value` an error means "not yet" | The deadline is the poll's own. Outside a poll the first error still fails, as in `etcds_leader_wakes_*`, and `status` is unchanged |
| `status_has_the_usual_sizes` | `FDSize` was 1024, since the program inherited its table from a process with many tests in it | It looks in a child, whose table fits what is open | The same assertion |
| CPython's `test_epoll.test_control_and_wait`, only when restored every 50 ms | It gives a poll 10 ms, and a restore takes 2 to 10 or more | The events must be ready before the poll, whose timeout becomes an hour | Late events now fail even within 10 ms, and a poll that waits for its timeout hangs. The run without restores keeps the clock, and alone sees a poll that is merely slow |
| `updates::a_service_that_is_too_large_to_load_*` | See below | No checkpoint can end after the stop | The same assertions. Its neighbour `*_was_lowered_still_loads_*` is now sure to have something large to load |

**Too large to load.** It needs replicas whose stored image is large, after a stop has freed the heap. A checkpoint is due 10 s after a replica starts, and the three take turns.
With the set-up slowed by 10 s, the first began a large checkpoint just before the stop, and the others waited for their turns, in which they would write small ones.
That fits the one failure, in which one node ran out of memory and not two. The failure itself was not reproduced: the power was cut before their turns came.

**A file that many services share** was the product's. A node received 71 MB for a file of 32 MB. We first suspected a second fetch of that file, after 300 ms without progress.
A trace did show such second fetches, of smaller files, but that would have made 79 MB. The cause was the copy of `/etc`, of 1.5 MB, which counted as private and so was fetched again for every service.
A rack's last node got 14 of them in one run, and can get 24, which with the file makes 71 MB. The test is unchanged, and that copy went when services got one tree of system files.

## Other changes to tests

All clusters moved to [disks of their own](disks-of-their-own.md). The two 2 GB tests have 8 cores where they had all. `lagging::*_beside_a_slow_disk_*` had a quiet real disk,
and now has the slower one in memory. Many tests [have two or three cores](running-the-tests.md) where they had four.
