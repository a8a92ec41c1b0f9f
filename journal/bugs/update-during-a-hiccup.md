# `update` failed with "the service has just changed" when etcd had only paused
Area: Commands and control

- **Showed.** On a crowded machine, a test's `update` failed so, just after etcd had been paused for its backup. A pause of 5 s showed it at the first try.
- **Cause.** When the control plane doesn't answer at once, commands go by what the nodes remember. That does not name the spec as etcd has it, so the control plane, back by then, knew no such spec.
- **Fix.** `update` and `apply` wait for the control plane's own record, for as long as any command waits for it.
- **Test.** `lost_etcd::an_update_outlasts_a_pause_of_etcd`.
- **Cost.** None.
