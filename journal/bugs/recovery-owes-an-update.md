# After a recovery, an `apply` that promised no restart ended the program
Area: Commands and control

- **Showed.** A node was off during an update of a `--copy`, and `recover --accept-loss` went on from its copy. The service stayed "being updated", and its primaries kept stepping down. An `apply` of the unchanged fleet file brought the files, the program restarted, and 200 confirmed bookings were lost. After a missed `update -e` it restarted at once.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The successor got the old record's spec and intent, whatever its copy had. Commands compare a line only with that spec.
- **Fix.** Before the commit, the controller asks the successor's first node which revision, run and spec its copy has, and records those as a new revision (`control/src/daemon/missed.rs`). A stop that the copy has begun counts as made.
  What concerns the rest of the cluster stays as in etcd, so a replica's word gets it no address, secret or higher limit. A pending successor has no revision beyond its source's, so a node that misses the commit changes nothing. `recover` says that changes were given up, and a command that still waits for one fails.
  Trusted disks have no successor, and fall behind only if they were rolled back. There, a replica reports a restart that waits only for files, and any update then needs `--allow-restart`. A restore or takeover was sound: its spec is read from the image.
- **Test.** `life::updates::a_recovery_gives_up_the_updates_that_its_copy_has_missed`, which replaces a test that demanded the stuck update, and `old_disks::an_update_that_trusted_disks_have_forgotten_restarts_nothing_unasked`.
- **Cost.** Up to a second more for such a recovery, and control daemons may ask nodes one more thing. A copy on a node of release 0.4 can't be asked, and is recovered as before.
- **Not built.** The primary could skip what it has missed by itself, but etcd would then show a spec that isn't running. The old copy's report won't do either: it leaves out the end of the log, and files that were set aside.
- **Open.** An independent check, by a model, had the copy miss an `update --secret none`. The secret then stays as a plain file, and the same update changes nothing.
