# `status` said "no majority" of a service that was serving
Area: Commands and control

- **Showed.** Beside one node with an expired certificate. A backup that is cut off does the same.
- **Found by** an independent check of certificates, by a model.
- **Cause.** `status` repeated each replica's reason for holding. One that reaches nobody says that there is no majority, and points to `recover`.
- **Fix.** While the service is serving, that node is said to be out of the primary's reach (`control/src/health.rs`).
- **Test.** `shortages::a_backup_that_reaches_nobody_*`. It cuts the backup off, and doesn't let its certificate expire.
- **Cost.** None.
