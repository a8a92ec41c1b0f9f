# The guide's reboot, run as a script, took two nodes down at once
Area: Commands and control

- **Showed.** `maintain --done` returned before the machine went down, so the next one went too, and a client waited 14 s.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** `reboot` returns at once. And `--done` took a node that was already stopping for one that had caught up.
- **Fix.** The guide stops the daemon before the reboot, and `--done` waits for a node that is stopping.
- **Weighed.** Waiting for a new start of the daemon would hang a maintenance that is called off.
- **Test.** `machines::a_maintenance_is_not_done_*`.
- **Cost.** None.
