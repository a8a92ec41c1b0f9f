# Beside a dead machine, a restore took effect and then reported failure
Area: Commands and control

- **Showed.** With three nodes and one dead, the restored service answered within 15 s. The command was silent for five minutes, and failed. A second try would have lost all that was confirmed meanwhile.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The successor is placed on the dead node for want of another, and the command waited for a copy there.
- **Fix.** Once a restored or imported service serves, the command waits for no member that is down. It says that the service is `degraded`.
- **Test.** `life::restores::a_restore_in_place_ends_beside_*`.
- **Cost.** None.
- **Left.** `update --replicas 5` beside a dead member with no spare also waits in silence. It then says, truly, that the change is recorded.
