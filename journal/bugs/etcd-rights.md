# Any certificate could read and write all of etcd
Area: Security

- **Showed.** A revoked monitor read a service's environment, wrote its tombstone, so that all three copies were deleted, and stopped the
  control plane with an alarm. One key written in a wiped etcd kept its rights turned off for good.
- **Cause.** etcd admitted every certificate of the cluster, and its own rights were the only wall. Debian 12's etcd checks neither a
  transaction inside a transaction nor an alarm, and a new etcd has no rights until someone sets them.
- **Fix.** etcd listens on a socket in its private folder, for its member's certificate alone. `understudy etcd` stays as its parent, and holds
  the client port (`control/src/front`). Control daemons and members are passed through. Nodes and gateways get six calls, each decoded into
  a message that has only the fields that they use, checked, and written anew. Revocation is checked at each call, and ends running watches.
  The front keeps the list on its disk, so it holds in a wiped etcd. A lease's id stands for its holder. Writes are bounded in size and paced.
  Ports and certificates are as they were, and an etcd whose own rights are already on works as it is. Enrolment is gone.
- **Test.** `security::front::only_the_control_plane_reaches_etcd_itself`, and
  `security::front::a_revocation_ends_a_running_watch_and_outlasts_a_wiped_etcd_that_no_control_daemon_has_seen`.
  `security::front::an_etcd_with_rights_of_its_own_serves_all_the_same` is for an etcd from before.
- **Cost.** One more process for each member, a second layer of TLS, and one more read for each call of a node or gateway. Not measured: none of
  it is on the path of a request or a failover. A node's reports may take 1 MB, and 256 kB a second after a burst of 15 MB. `etcdctl` needs a
  control daemon's or a member's key.
- **Tried in vain.** Nothing was built, but `--client-cert-allowed-hostname` alone was weighed: it takes one name, which control daemons and
  members don't share, so every such certificate would have had to be renewed first, and nodes given another port.
