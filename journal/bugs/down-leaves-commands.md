# `dev down` left what `dev exec` had started
Area: Commands and control

- **Showed.** A command started by `dev exec` outlived `dev down`, and kept its machine's network alive. It was found while looking into a check from outside, which had twice seen one process in a node's or gateway's network after `dev down`.
- **Cause.** `dev down` ends the cluster's control group, and `dev exec` joined only its network.
- **What that check saw** was most likely something else, since it ran no lasting command on those machines. It remembered each namespace by its number, and Linux gives a number out again as soon as its namespace is gone.
  With unrelated namespaces made just after `dev down`, the same method counted a stranger's process in one run of four. In four runs that held the namespaces open, so that their numbers stayed theirs, it found none.
- **Fix.** `dev exec` joins the control group. `dev down` first takes itself and its callers out, so that it can be run from a shell in there.
- **Test.** `local_cluster::down_ends_what_exec_has_started_but_not_its_own_caller`.
- **Cost.** Each `dev exec` moves between control groups once. A client that is still running at `dev down` is killed.
