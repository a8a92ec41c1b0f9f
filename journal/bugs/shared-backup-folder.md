# A shared folder passed as whole without a cluster's last backup, and twins pruned each other
Area: Commands and control

- **Showed.** A copy lacked one cluster's last backup, and the other's was later. And of two sites with one authority, the one that had restored a service pruned the original's backups.
- **Found by** a reading of the fault model and the journal, by a model.
- **Cause.** `latest` had one time for each name. Pruning followed a restore back to its source within a cluster, and a cluster is known by its authority.
- **Fix.** `latest` also has each cluster's time, after the part that 0.4 reads. Pruning follows a restore only to a service that this site's etcd has removed.
- **Test.** `a_later_backup_of_another_cluster_*` in `vault`, and `the_backups_of_another_site_*` in `retention.rs`.
- **Cost.** Each round reads every backup's small file. After etcd is emptied, backups from before a restore stay until they are deleted by hand.
- **Left.** `restore` still takes such twins for one cluster.
