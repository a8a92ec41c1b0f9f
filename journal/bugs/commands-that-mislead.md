# Commands that misled, did nothing, or waited in vain
Area: Commands and control

- **Showed.** `nodes` had a node up that `run` took for down. `rm` gave no `SIGTERM` if the primary had lost etcd. `start` said "is started", and did nothing. A shorter `--grace` was ignored. `cp` into a service gave up if the primary had missed the upload, and `cp` out of one waited two minutes for a primary that had lost its power. A drain did not say that it waited for a service that was never founded. `exited` hid lost copies.
- **Cause.** Mostly two pictures of the fleet: etcd's, which is late, and the nodes' own.
- **Fix.** `nodes` shows a node that etcd has no report of as `down (no etcd)`, and its replicas still count. `start` and `rm` go by the nodes' answers. A primary without etcd is relieved at once when a change waits for it. A later grace can shorten a stop, and a change of limits leaves it alone. `cp` sends its files to a primary that lacks them before it repeats, and looks for a new primary while it waits. Connections to daemons have keepalives. `status`, and so `drain`, name the other two.
- **Test.** `life::out_of_touch::*`, `life::overlapping::a_shorter_grace_hurries_a_stop_and_a_new_limit_does_not`, `placement::tests::status_*`
- **Cost.** `start` of a service that has no majority now waits, and then fails. `rm` waits ten seconds longer for a primary that doesn't end its program.
