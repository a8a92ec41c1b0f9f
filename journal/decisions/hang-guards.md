# Guards against hangs that count progress
Area: Testing

- **Problem.** Nearly every sandbox test failed after 120 s on the wall clock. On a host that gives a test a tenth of a core, sound tests take longer than that.
- **Choice.** Count only time in which the test was not waiting for a core, start afresh at each committed step, and cap the CPU time of the whole run at 120 s (`tests/sandbox/hangs.rs`).
- **Result.** A program that sleeps, spins or is only restored for good still fails after 120 s on an idle machine. So does one that takes steps and has become many times dearer.

The guard reads `schedstat` of the test's thread and of all that descend from it, five times a second. Processes that come and go between two looks are missed, which only makes the cap kinder;
the supervisor's share of their work is seen.

**Dropped.** CPU time alone never ends a deadlock. A count of cuts takes a livelock for progress. A line from the racing programs at every step would have ended their epochs early, since output
wakes the supervisor, so they report about twenty times in a run.

**Not covered.** Time in which the whole test is stopped by a signal still counts, as does the 25 s after which `confinement::attempt` takes a program for hung.

## The tests that changed

| Tests | Change | Why it is as strict |
|---|---|---|
| all that had `PATIENCE` as a deadline | `HangGuard` | With no steps and free cores it ends 0.2 s later than before. With several busy threads it ends sooner. |
| `racing::*`, `increments::*` | steps | Same seeds, programs and sizes. A lost epoch's complaint or exit now fails `racing` too. Only a run that is slow by sleeping, and keeps taking steps, passes where it failed. |
| `unlogged::*` | its counter moved to `counter.rs` | The same assertions. |
| all that embed a sandbox | twelve at a time | None judges its neighbours. See [why](../bugs/moved-page.md#four-memory-tests-that-once-failed-together). |

`hangs::*` plants the three kinds of hang, with smaller limits.
