# A long call stalled the other processes
Area: The kernel and memory

- **Showed.** While one process was in a call of many seconds, another did not run, though CPUs were free.
- **Cause.** A paused call ended its turn without reading the clock again, so it was charged nothing, and nothing on that way woke another carrier.
- **Fix.** After each such turn the clock is read, and woken threads are admitted and given carriers (`runtime/src/world.rs`).
- **Test.** `turns::another_process_runs_during_a_long_call`.
- **Cost.** One more reading of the clock when a woken call sleeps again. Not measured.
