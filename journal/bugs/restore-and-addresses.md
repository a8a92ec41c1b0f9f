# `restore` was refused for an address that two backups had, or that `reclaim` had left without a network
Area: Commands and control

- **Showed.** `restore --all` restored nothing if a removed service's address had gone to another. After `reclaim`, backups lacked their service's added network, and were refused once the service was gone.
- **Found by** an independent check of backups, by a model.
- **Cause.** Nothing compared the backups' addresses. And only etcd had the networks.
- **Fix.** `--all` takes the later backup, and says which it leaves out. `reclaim` adds a /32 for an address that no network has. A wider network takes the place of the /32s in it, so the old one can be added again, by the operator or by an older backup.
- **Test.** `life::restores::of_two_backups_with_one_address_*` and `a_backup_of_a_reclaimed_service_*`.
- **Cost.** None. The rest of a lost network still takes `network add`.
