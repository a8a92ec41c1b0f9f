# Two faults in a row stopped a service's points for minutes
Area: Commands and control

- **Showed.** A standby got no point for 137 s, the last 60 of them with no fault, so a takeover went back that far. It showed that age truly.
- **Found by** an independent check of the promises, by a model.
- **Cause.** After a second point in a row had broken off, the archive rested for four times as long as that one had taken. That is meant for points that keep failing, as on a bad disk. But two power cuts did it too, and the wait for the dead backup counted as sending.
- **Fix.** Only a backup's second break in one term earns a rest (`archive/src/breaks.rs`).
- **Weighed.** A cap of 5 s. A large base that keeps failing would then be sent most of the time.
- **Test.** `faults_in_a_row_delay_no_point_*`, in `archive`.
- **Checked** [with real daemons](../runs/checks-of-0.4-promises.md#the-last-check), by the same model. After two power cuts a fresh point took 37 s before the fix, and 3 s with it. After one it took 2 s. Each is one run.
  In the first trial only the first failure was logged, so its cause is inferred from the faults' times. A wrong guess was that a dead backup is awaited for a digest's 60 s: the connection times out after about 10.
- **Left.** A link that breaks three points in a row still earns a rest. By reading, two do if the same backup is picked again, which is by chance. In one run with two, a fresh point took 5 s.
