# Two faults in a row stopped a service's points for minutes
Area: Commands and control

- **Showed.** A standby got no point for 137 s, the last 60 of them with no fault, so a takeover went back that far. It showed that age truly.
- **Found by** an independent check of the promises, by a model.
- **Cause.** After a second point in a row had broken off, the archive rested for four times as long as that one had taken. That is meant for points that keep failing, as on a bad disk. But two power cuts did it too, and the wait for the dead backup counted as sending.
- **Fix.** Only a backup's second break in one term earns a rest (`archive/src/breaks.rs`).
- **Weighed.** A cap of 5 s. A large base that keeps failing would then be sent most of the time.
- **Test.** `faults_in_a_row_delay_no_point_*`, in `archive`.
- **Left.** A link that breaks three points in a row still earns a rest.
