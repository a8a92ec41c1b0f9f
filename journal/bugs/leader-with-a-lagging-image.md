# A new leader whose image lagged behind its log held the service, or spun
Area: Replication

- **Showed.** In the simulator, once it drew backlogs of files (`--files`), about one seed in 1,500 stalled long after every fault was repaired. In another, a replica polled without pause.
- **Cause.** A leader that waited for its disk stepped down in the moment that it was elected, before it had passed its log on. The other copy then lacked entries, and got no vote.
  So the same replica won again and again, and waited twice as long each time, up to 32 s. And a leader that a gateway had told of a later term applied nothing, yet kept asking to be polled for that.
- **Fix.** It steps down only when another voter has its whole log and would stand. One that is overtaken still applies what it knows to be committed.
- **Test.** `a_leader_that_waits_for_its_disk_passes_its_log_on_before_it_makes_way` and `a_leader_that_is_overtaken_before_its_image_has_caught_up_does_not_spin` in `replica`;
  `every_promise_holds_while_images_lag_behind_logs_and_base_files_are_lost` in `simulator`.
- **Cost.** None known.
