# `etcd --rejoin` did nothing once the unit had tried to start
Area: Commands and control

- **Showed.** A member that has lost its disk starts at boot, and the others refuse it. The guide's `--rejoin` then failed in the same way.
- **Found by** an independent check of the operator's tools.
- **Cause.** The refused start leaves a folder, so the disk no longer counted as empty.
- **Fix.** It counts as empty while it has no log.
- **Test.** `local_cluster::an_etcd_member_rejoins_though_*`.
- **Cost.** None.
