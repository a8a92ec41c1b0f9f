# The only machine that could run the program never got its vote back
Area: Replication

- **Showed.** Two members refused a program [of another maker](frames-after-a-move.md), and the third, its primary, rebooted. The service still held a minute after that machine was back.
- **Found by** a trial of that refusal, with nodes that pretended to differ. Any fault that fails the restore on two machines would do the same.
- **Cause.** A replica that has rebooted has no vote until a leader has fed and seated it. Each leader stepped down within milliseconds, when its restore failed.
- **Fix.** From its fourth failure in a row, a leader that has cut no epoch stays without a program while a replica in reach can't yet stand for election (`replica/src/primary/caretaker.rs`).
  It releases nothing, and stays no longer than it would have waited anyway, or until another that is not backing off could stand.
- **Test.** `restart_tests::the_only_machine_that_can_run_the_program_takes_over_again_after_its_reboot`, in `replica`.
- **Cost.** The machine that returns waits for the others' next try, up to 32 s.
