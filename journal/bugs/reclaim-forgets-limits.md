# `reclaim` left a service's limits out of its record
Area: Commands and control

- **Showed.** By the code. The planner [believes reports only up to a service's limits](false-figures.md). After a wiped etcd it had none, so one lying replica could make three nodes count as full.
  After a restored one it had the backup's, and took a service that had grown for smaller than it was.
- **Cause.** `run` and `update` noted the limits, and `reclaim` did not.
- **Fix.** It does.
- **Test.** `lost_etcd::a_restored_etcd_leaves_a_service_that_has_moved_and_changed_alone_until_it_is_reclaimed`
- **Cost.** None.
