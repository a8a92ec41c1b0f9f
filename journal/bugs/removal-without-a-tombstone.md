# `rm` said "is removed" of a service that etcd had only lost
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** `rm` waited for paused nodes, and etcd was wiped. It reported success, and after `reclaim` the service answered on its old connections.
- **Cause.** A missing record passed for a removal unless a node had reported the service to the new etcd. And if etcd went back to a backup, `rm` went on waiting for a removal that was no longer recorded.
- **Fix.** A call about a service with no record succeeds only if etcd has its tombstone (`require_removed`). That covers `rm`, other changes and `recover`.
  `rm` also fails as soon as it sees a record without the removal. Both errors name `reclaim`.
- **Test.** `lost_etcd::rm_fails_if_etcd_is_*`
- **Cost.** `rm` also fails if etcd is lost just after it has removed the service.
