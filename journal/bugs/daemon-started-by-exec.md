# A daemon that `exec` had started again was ended while it served
Area: Commands and control

- **Showed.** A script started Redis as a daemon, with `--on-unhealthy restart`. The operator stopped and started Redis through `exec`. 20 s later it had "stopped listening", and was restarted under its client.
- **Found by** an independent check of updates, by a model.
- **Cause.** [An earlier fix](outsiders-in-health.md) left all listeners of `exec` out of the ports, so the lost port never came back.
- **Fix.** The kernel reports them apart. One counts if its port is the program's, or is one that the program has lost (`Ports::with_stand_ins`). It never adds another.
- **Test.** `life::false_alarms::a_server_that_exec_starts_again_*`.
- **Cost.** One more event for each change of ports. It takes a check to notice that such a daemon hangs.
