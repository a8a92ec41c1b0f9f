# While Redis was paused for its links, an aborted write undid a confirmed one
Area: TCP and gateways

- **Showed.** With links of 100 Mbit/s, a script that takes Linux 12 ms had Redis paused for seconds. Clients aborted a write after 0.15 s, and sent a newer one on a pooled connection. 29 to 44 of 50 were then undone, with no fault and idle cores.
- **Found by** an independent check of the clients' record, by a model.
- **Cause.** A paused program's TCP still takes packets. Only late packets got [steps](replay-at-once.md), and these were prompt, so Redis found both writes at once. Steps also counted their 0.5 s by the clock, so a pause, a wait for a host process or a lack of cores used them up.
- **Fix** (`ingress/src/unfinished.rs`, `steps.rs`). The queue notes each request that goes in, until the program has slept, or has read all and only computed for 15 ms. If a client hangs up on one of those, a request that is 30 ms newer waits for a step.
  That replaces the rule for late backlogs, and doesn't ask why the program is behind. Steps count the program's CPU time, as a stop's grace does. A record tells a successor that a step is due.
- **Tests.** `steps::prompt_input_that_piles_up_*`, `time_for_which_we_hold_*` and `a_successor_lets_*`, in `ingress`.
- **Cost.** A calm request is pushed on a list, and its headers are parsed once less. After a hang-up, other clients' input waits until the program sleeps, which for one that never does is 0.5 s of its time.

## Options

These were weighed by reading, and only the last of each row was built.

| Question | Not chosen | Chosen |
|---|---|---|
| Which requests | Those that come during a pause. But the pause often begins just after the old request has gone in, and nothing tells of a wait for a core in time. | All that the program isn't through with. |
| Cuts | To keep them off, as in a replay. A pause ends only with a cut, and answers would wait for as long as we hold the program. | Only a replay keeps them off, for 0.5 s. |
| A program that never sleeps | CPU time alone. A heavy writer that runs for a hundredth of the time would hear nobody for 25 s after one reset. | Once it has read all and has run on for 10 ms, a quarter of our time counts, and all of it towards the rest between steps. |

## The first draft stalled a heavy writer's clients

Redis ran beside a process that rewrote 50 MB without end, on links of 100 Mbit/s, and a client gave up three times a second. The others waited up to 1.2, 1.9 and once 14 s, against 0.5 s in release 0.4.
Each step took a second, and began its 10 ms anew, so input came faster than it went in. Now those 10 ms count from the last sleep, a program that was computing anyway gets only 10 ms more after it has read a step, and a step that ends with no sleep counts by a quarter of its length.
Two runs then gave a median of 0.18 s, as in 0.4, and longest waits of 1.2 and 1.4 s. Test: `input_does_not_fall_ever_further_*`.

## Open: a stall beside a long job

An independent check, by a model, had one client reset with a request unread behind a long job. With `--cpus 0.1` the others waited 6.5 s, against 0.12 s in 0.4. The step's 0.5 s are the program's own, and it gets a tenth of the clock. A program that was paused for rewriting 20 MB over links of 100 Mbit/s kept them waiting for 19 s, until the long job ended.
To count the clock there would let an aborted write undo a confirmed one again, so the wait stays.
