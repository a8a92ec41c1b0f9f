# Sound programs were restarted for the time in which they waited for a core
Area: Commands and control

Found by an independent check of the fleet of 0.4, by a model.

- **Showed.** 100 light servers shared a core, and both gateways stood still for 4 s. The core then stayed full, and `--on-unhealthy restart` killed 60 to 94 of them for leaving requests unread. On 64 nodes a lost rack cost 223 restarts.
- **Cause.** The program's own time stopped for a hold, a pause or a late turn. It ran on while the program got a millisecond a second.
- **Fix.** The scheduler's counters, which `why` already read, now give the time that the program was denied, and that is taken off its own time (`primary/src/denial.rs`). So it covers signs, checks and the grace of a restart alike. A stop's grace loses its bound of ten times for what the machine denies. A canary that is denied three quarters is not judged.
- **The program's own limit** excuses three times as long for a verdict. Ten, as for a stop, would leave a server that spins under `--cpus 0.1` healthy for 200 s.
- **Not chosen.** To count only CPU time while the program is awake, as a grace does. The primary learns late that a program has fallen asleep, so a hung one with busy clients would have passed for starved.
- **Test.** In `primary`: `a_verdict_waits_for_a_starved_program_*` and `a_grace_lasts_for_as_long_as_a_starved_machine_makes_it`.
- **Rerun.** On a machine that other work shared, the first case could not be set up with 100 servers. With 60 none was restarted, and release 0.4 restarted 0 and 2. With 70 it restarted 39.
- **Cost.** A hang on a starved machine is found later, and a spinner under `--cpus 0.1` after 60 s, where it took 21. The promise says so. A service with a check reads two or three counters, up to four times a second. Only four of a program's host threads are sampled.
