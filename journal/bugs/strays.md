# Replicas and daemons that had no place stayed
Area: Commands and control

- **Showed.** A node with a clone of another's disk ran its replicas, and could not be drained. A replaced replica with a damaged assignment stayed on its disk. Two daemons with one name took turns in etcd. Newcomers that could not catch up were added every 45 s, and each kept its replica.
- **Cause.** A replica was deleted only if it ran, and etcd's generation was higher than its own. Nothing tied a folder to a node, or a name to a daemon. Former members were let go only once all members were current.
- **Fix.** A data folder names its node, and another refuses it while it has replicas. A replica whose own placement doesn't name its node goes at that generation, and one with no readable assignment once a control daemon says that the service has three current copies elsewhere. A daemon waits, and logs why, while another address reports under its name. A former member that never got a copy is let go as soon as it is out of the group.
- **Test.** `strays::*`, `folder::tests::a_folder_with_one_nodes_replicas_is_refused_to_another`, `placement::tests::newcomers_that_never_catch_up_do_not_pile_up`
- **Cost.** One more file in a node's folder. A node that comes back at another address waits up to five seconds for its old lease.
