# `logs -f` took a wiped etcd for a removal
Area: Commands and control

- **Showed.** With etcd wiped while the service's nodes were down, it ended with status 0.
- **Found by** an independent check of an earlier fix to `logs -f`.
- **Cause.** The control plane's word alone meant that the service was gone.
- **Fix.** One of the service's nodes must also answer, and none may have it.
- **Test.** `life::out_of_touch::a_follower_of_the_log_ends_with_a_removal_and_not_because_etcd_has_lost_the_service`.
- **Cost.** If a service is removed while all its nodes are down, its follower waits for one of them, and says so.
