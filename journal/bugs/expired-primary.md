# A primary with an expired certificate was kept, and took in no replica
Area: Commands and control

- **Showed.** One node's certificate expired. A backup rebooted and could not rejoin; a minute later the other did, and the service held until `renew`. A dead node in its place was survived.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Such a node keeps its links and its session with etcd, so it counted as sound. Only `status` knew of the expiry.
- **Fix.** A node's record says when its certificate ends, and that it has. The controller then gives it nothing new, and has its primaries handed to backups whose certificates last at least an hour longer. Without that margin, a fleet that was issued at once would hand services round in its last second.
- **Tests.** `security::placements::a_backup_can_rejoin_after_*`, and `primaries_leave_an_expired_node_*` in `control`.
