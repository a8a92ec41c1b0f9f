# `reclaim` refused a service whose first recovery had been called off
Area: Commands and control

- **Showed.** etcd was restored to a recovery that had later been called off, and ordered anew. `reclaim` took the first successor for a rival, and wanted `--keep`. Clients were served all along.
- **Found by** `recoveries::an_etcd_that_is_restored_to_the_middle_*`, once, in a whole run.
- **Cause.** Only the predecessor itself could be replaced without `--keep`. And that test's recovery should not have been called off. A backup trusts an isolated primary for a moment, so by the code an empty one that had just joined told the gateways of a majority. The logs don't show who spoke.
- **Fix.** A pending successor of an earlier suspension is no rival, unless a node knows of its commit. A backup doesn't speak for a primary that calls itself isolated.
- **Test.** `recoveries::an_etcd_that_is_restored_to_a_recovery_that_was_called_off_*`.
