# `rm` and `run` beside a takeover had both sites answer
Area: Commands and control

- **Showed.** The fault model had it as a limit. A new service without a standby asks nobody, and the standby could still take the removed one over.
- **Found by** a reading of the fault model and the journal, by a model.
- **Cause.** A removal ended the bond at once, though `--standby none` waits for the standby's promise.
- **Fix.** A removal leaves a *parting* in etcd, in the same transaction, which holds the name and address until the standby has made [that promise](../decisions/who-else-has-it.md). So the removed service also stops standing for a namesake that has no point yet.
- **Test.** `sites::rivals::a_removed_service_stays_*`.
- **Cost.** `run` right after such an `rm` waits about a second. While the standby is out of reach it is refused, unless it has the same name and standby.
