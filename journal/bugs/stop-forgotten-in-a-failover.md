# A restart across a failover killed the program with no SIGTERM
Area: Commands and control

- **Showed.** The primary died while a program with `--restart always` was ending for `restart`, and a backup without etcd took over. The program came back and served. Later it got `SIGKILL` with no warning,
  and a server that saves as it ends lost 712 confirmed increments. `restart` said that all was well.
- **Found by** an independent check of the operator's tools.
- **Cause.** Only the primary knew that a stop was under way. Its successor restarted the program by policy. When it heard of the command, the kernel took its `SIGTERM` for a repeat of the first.
- **Fix.** The image has the stop, with the intent and the spec that are to follow it, from the epoch of the signal on (`primary/src/updates.rs`). A new primary finishes it, whatever its node has heard.
- **Test.** `life::out_of_touch::an_update_that_has_begun_is_finished_by_a_primary_that_has_not_heard_of_it`.
- **Cost.** A new kind of record, 170, which exists only during a stop.
- **Then,** a second check had a build from before this fix finish such a stop. It left the record behind, which later killed the program at a mere new limit. A record now counts only for its own service, and until its revision is made.
  Test: `a_saved_stop_counts_only_for_its_own_service_and_until_its_revision_is_made`, in `replica-process`.
