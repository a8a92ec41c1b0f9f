# A restore that could not end held a serving service
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** Beside a dead node and a dead gateway, `restore --accept-loss` kept clients waiting until the command was ended, after 60 and 150 s.
- **Cause.** A restore goes on once all gateways, or all of the service's nodes, have saved its suspension. It suspended the service though both sets were known to lack a machine.
- **Fix.** It is refused then, if the service serves, and names both machines (`require_fence`).
- **Test.** `life::restores::a_restore_in_place_that_could_not_end_*`.
- **Cost.** The command must be given again once a machine is back or forgotten.
- **Left.** If the second machine fails just before or during the restore, clients wait until the command ends, and `status` names the machine.
  They also wait while the backup is uploaded. It could be sent ahead, if the successor's first node were chosen before the suspension. That was not built, and loading and copying it would still hold them.
