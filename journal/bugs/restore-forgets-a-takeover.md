# A plain `restore` started a service that the standby had taken
Area: Commands and control

- **Showed.** Both sites answered for good: after east had lost its etcd and restored before the link was mended, or had restored a point from before `--standby`.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** `restore` dropped a standby that etcd didn't list, and marks were looked at only for a spec that named the site.
- **Fix.** [One check](../decisions/who-else-has-it.md). Each point and backup also says which site could take its service over. A restore names those of the chosen state and of the latest, and is refused while one of them is unknown, unless it has `--standby none`.
- **Weighed.** Keeping the bond would have had the command wait for minutes. `--site-is-off` already speaks of the cluster that made the backup.
- **Test.** `sites::rivals::a_cluster_that_has_forgotten_its_standby_*` and `a_removed_service_stays_*`.
- **Cost.** A restore of such services into a new cluster needs one more option.
