# After a lost etcd, `apply` started a second service of the same name
Area: Commands and control

- **Showed.** The first one's nodes were away. When they came back, `status` listed both, and `reclaim` was refused.
- **Found by** an independent check of the operator's tools.
- **Cause.** What gateways say of lost services kept only their addresses from being given out.
- **Fix.** A name is refused too, if a signed placement bears it out, unless the operator chooses the new address.
- **Test.** `lost_etcd::run_avoids_the_name_of_a_service_that_only_gateways_report`.
- **Cost.** If those nodes are gone for good, the name needs an `--address`.
