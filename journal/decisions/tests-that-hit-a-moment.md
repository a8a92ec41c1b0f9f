# Tests that must hit a moment
Area: Testing

- **Problem.** A test that sleeps to reach a moment passes without testing it when the machine is slow, and says nothing. Of about 85 sleeps in the cluster's tests, two did that, in six tests.
  One said so in a comment. The other accepted "the export was in time" as a second outcome.
- **Choice.** Two ways, by what the test needs:

  | It needs | Way | Used by |
  |---|---|---|
  | To strike after something has happened | Wait for that event in the replica's trace. `Layout::traced` keeps traces, with nothing else instrumented. | The five tests in `base_files` that strand a primary. They wait until an entry needs the new file. Where the disk is sound they also wait until that entry is saved, which nothing checked. |
  | To strike before the next step | `sabotage::stops`: the process sends itself `SIGSTOP` at a named point, and `strike_at` wakes it. | `old_disks::an_export_that_has_no_witness_says_so`, which now demands the warning. |

- **Cost.** A release build has no stops, which `make build` checks. The new event costs an epoch one test of an empty list.
- **Not chosen.** A stop in the replica for the first kind: the variable is set when its daemon starts, and the program's own start passes the same point.
  A socket on which points are armed would do it, and is more than these tests need.
- **The sleeps that stay** are the length of a fault, the pace of a client, time for what must not happen, or a time of the product's that has to run out.
  Five only wait for quiet: three in `old_bytes`, and two in `gateways`, for a last ACK or epoch. To ask whether that has come would be more traffic.
  `life::restores` sleeps 5 s for a gateway to save its connections. To wait for the file instead would drop that bound.
- **Found by the repeats.** Twice, on an overloaded machine, a `base_files` test never saw a new file. Both times the founding had started over, so the primary had had two ids, and the test watched whichever folder was listed first.
  That is the likely cause, by the logs. The tests now name the folder by the service's id.
