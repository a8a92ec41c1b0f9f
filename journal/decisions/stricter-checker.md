# A checker that excuses less
Area: Testing

- **Problem.** The campaign passed services that answered seconds late, or that held for good after their replicas had ended themselves.
- **Choice.** Judge each request's wait, and work out from the faults alone who should still have a vote.
- **Result.** Its first 105 faults showed no wrong answer, two stalls of 3.1 s and one unexplained hold. Each leniency that is left is in [the promises](../../docs/reference/promises.md), with its reason.

**Who has a vote.** The checker used to ask the replicas, so any replica that gave up excused whatever followed. Now only a recorded fault takes
a vote away. The replicas are still asked when they have one *again*, which can only end an excuse. When most have forgotten, the clock starts
as soon as all their machines are back.

We considered an allowance for catching up, after which a restarted copy would count whatever it said. Any figure would have been
our own invention, since nothing promises one, and a round already fails if the cluster doesn't mend.

**Waits and silences.** A request's wait comes from the history. Silence is still judged beside it, since connecting and closing are in no
history. A bulk transfer is judged by silence alone. An overload is excused only if it asked for more than the service's best second in that
round. A closed loop beforehand would measure that better, but would double the capture.

**The client's timer.** After a time with no gateway, the capture of what clients sent shows when each connection first sent again. A stall that
is short enough from there is still a finding, under a name of its own, so that it can't hide one of ours.

**Limits that were looser than the promise.** Links counted as broken beyond 1% of loss or 50 ms, and disks beyond 50 ms. They are now 5%, 250 ms and
400 ms, which we took from the promise's 1.2 s before the first run.

The short campaign in `make test` names the kinds of fault that it had, so that its seeds draw what they drew before.

## The first runs

Seven rounds, 105 faults, each on four cores of a machine whose 32 had a load average of 70 to 125. Services were small, at 100 requests a second. There was no reset,
wrong answer, early release or zombie output. Two rounds failed, and neither cause is mended here:

| Finding | What happened |
|---|---|
| `stall`, 3.08 and 3.14 s | After a power cut of all three machines, one service's replicas took 1.6-2.2 s to start, and it answered after 2.3 s. At 2.7 s a rack was paused, with the new primary and a gateway. The other service was just out of an overload. |
| `re-protection` | All three of a service's disks had been wiped. It rightly held, but `status` said only that no primary had taken the replica in, and named no next step. |

A hold that the promises allow, and that may not be needed: in `disk` mode, with two of its machines wiped 1.5 s apart, a service holds for good although the third stayed up through both.
Power cuts, overloads and machines that never return are not in `make test`'s rounds. `make campaign` draws them.
