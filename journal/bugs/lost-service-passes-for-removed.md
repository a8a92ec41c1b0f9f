# For seconds after etcd was wiped, a service passed for removed
Area: Commands and control

- **Showed.** `exec` said that there was no such service, and `revoke` once took a primary for an empty node.
- **Found by** an independent check of the operator's tools.
- **Cause.** Changes waited for the nodes to report to an etcd that had gone back. Questions did not.
- **Fix.** A question waits as long, if its answer would be that there is no service.
- **Later.** The check of the promises found the same in a `stop`, `update` or `rm` that was under way. They now fail, and advise `reclaim`: `lost_etcd::a_change_does_not_take_*`.
- **Test.** `lost_etcd::a_service_does_not_pass_for_removed_*`.
- **Cost.** Up to 5 s for such an answer, just after a control daemon has found etcd.
- **Left as it is.** A control daemon that is new too can't tell a wiped etcd from a new cluster's, and does not wait.
