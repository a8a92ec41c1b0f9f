# A few dozen wordy replicas could make their node count as dead
Area: Security

- **Showed.** By the code, and in a unit test. A replica's report may take over 30 kB, and [the front of etcd](etcd-rights.md) refuses more than 1 MB from a node.
  The node would then have no reports at all, and every service on it would be moved away.
- **Cause.** Each report was bounded, and so was their sum, but nothing made the one fit the other.
- **Fix.** A report that takes more than an equal share loses its lists of calls and files, and the ends of its texts.
- **Test.** `wordy_replicas_do_not_keep_their_nodes_reports_out_of_etcd`, in `node`.
- **Cost.** None below about 30 replicas on a node, or for ordinary reports. Commands that ask the node still get everything.
- **Many replicas.** About 1,500 ordinary ones, or 400 hostile ones, were still too many. A node is now given at most 1,000, and `run` names that limit. If the reports are too large all the same, the largest are left out,
  so that those replicas count as lost and not the node. Tests: `a_full_nodes_reports_fit_*` in `node`, `a_node_is_given_no_more_replicas_*` in `control`. No node was run with so many.
