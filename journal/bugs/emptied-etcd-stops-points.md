# An emptied etcd stopped all points, and nothing was called behind
Area: Commands and control

- **Showed.** A takeover 45 s later lost 43 s. `status` showed no `--archive` and no trouble.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** The archive took an empty list of duties in the place of its own.
- **Fix.** A duty stays until a control daemon says that it has ended, and an earlier record replaces no later one. `status` and the metrics also show services that etcd has lost. Lateness now counts from a point's instant: one that took 14 s to come had started the count anew.
- **Test.** `sites::points::points_go_on_though_etcd_is_emptied_*`, and the unit tests of `duties.rs` and `keeper.rs`.
- **Left.** An archive that restarts meanwhile doesn't know where the service is. It says so.
