# One primary, for the product and the simulator
Area: Failover

**In short.** A state machine with no I/O, one enum for the program's life, and one table of timers.

**All that a primary decides is in one crate with no I/O and no clock. Its host supplies two traits, and the order of a turn is written once.**

## The problem

Of the 122 commits to the cluster and the command between releases 0.2 and 0.3, 84 touched nothing that the simulator runs. The most changed files were `replica-process/src/lib.rs` and its `program/mod.rs`.

- `Process::turn` made over 30 calls whose order mattered, and `report` also ran the health checks. The simulator had a second loop, with pacing but no stop, update, removal or health.
- The program's life was six fields in three structs: `state`, `update`, `stopping`, `restart_at`, `farewell`, and a search of the unanswered requests for a rebase. Most of their combinations could not occur, and nothing said which.
- Twelve deadlines were merged by hand, in three functions.
- A stop could be tested only on a cluster, where a test has to sleep to put a failover at the right step.

## Choices

Only the chosen forms were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who has the order of a turn? | `primary::turn(host)`, which calls a `Host` trait | Methods that each host calls in order: that is the second loop again. A `poll` that returns requests: carrying out the replica's actions comes back into the primary, and may drop it, so the turn would need a saved program counter |
| The type of time | `Moment`, on the replica's clock | `Instant`, as quinn takes it: the simulator would need a real one to add to, and a test of the structure could not simply forbid the word |
| An image whose program never started | A `Sandbox` with `has_program() == false` | A second trait for the image: both the trait and `Image` are foreign to the host's crate, and a wrapper around a borrowed image takes `unsafe` |
| Timers | One `match` from a timer's name to the state that it belongs to | An array that each change of state must set, as in quinn. Our deadlines depend on conditions such as "nothing is uncommitted", so each would be set in several places, and one that is forgotten is a hang |
| Dispatch | Generics | `dyn`: the cut's closure and each packet would pay for it |

`Life` has `Stopped`, which the first sketch lacked. A rebase and a removal's resets both begin there and return there, and a new primary resumes there, whichever of the two the last one was in. So the saved records did not have to change.

The pending revision needed no field of its own. One that ends no program is applied in the call that brings it, and any other belongs to a stop.

## What went wrong on the way

- With the pending revision gone, a stop was begun and advanced in one turn. With no grace, `SIGTERM` and `SIGKILL` would then reach the kernel together, and a program that ends at its signal would be reported as killed. Reading the old code beside the new found that. `a_stop_with_no_grace_still_lets_the_signal_take_effect` holds it.
- The unit tests' host first committed an epoch within the turn that cut it, and three tests hung in `Stopped` or `Starting`. No timer brings the step that follows a cut: the commit does, in a later turn. A host must take a turn after each `Settle` that comes outside one, and no real commit comes sooner.

## What differs

- A revision that comes between an operator's `start` of a program that never ran and its launch is left to the primary that launches it. It was taken, and dropped with the old primary.
- A command that can't be carried out is refused when it comes, and not when its turn in the queue does.
- A start is dated by the turn that made it, and a restart's delay by the beginning of the cut that had the exit. Each was read from the clock just afterwards.

An independent check of the rebuild, by a model, read the old code beside the new, and found these too. None can lose an answer.

- Input that comes outside the gateways' socket, as a relayed packet or a command does, goes in after the turn's cut, and not before. That cut then sends no receipts, as with any input that waits.
- The files of a `cp` are required when it comes, which may be an epoch before it is carried out.
- An image that can be restored and still says `Starting` is taken for running.

It also found an old bug that the rebuild had kept. **A stop spun while it awaited a replay,** for up to 0.5 s beside a silent gateway: no turn counts a grace meanwhile, so its timer stayed in the past. That timer is now off until the replay is over. Test: `a_stop_sleeps_while_it_waits_*`.

## Cost

By reading the code, a request and an epoch have no new allocation or system call. There is one reading of the clock less in each epoch, since the pause is measured to the time of the last plan. A backup no longer works out the budget's `Path`, three times in each turn, for nothing.

The compiler's profile names functions, so it must be made again for those that have moved.

| | Before | After |
|---|---|---|
| Lines of `replica-process`, without tests | 9,112 | 6,448 |
| Lines of `primary`, without tests | | 3,715 |
| Time constants of the two | 53 | 53 |
| Assertions of invariants in the two | 0 | 15 |

The new lines are mostly the two traits, and the product's side of them.

Seventeen unit tests take a fake program through stops, updates and removals in under a second. Five of them repeat their change with a failover after each number of turns. Six bugs were planted, one at a time, and each failed a test: no turn between the signal and the kill, a saved stop ignored, no restart timer, an answer before its commit, a removal that waits for no reset, and a grace that runs in an outage.
