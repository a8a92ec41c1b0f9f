# `status` said `holding` of a service whose primary had an expired certificate
Area: Commands and control

- **Showed.** Clients were served, by old connections. `status` blamed a silent node, and `rm` would have given the program no `SIGTERM`.
- **Found by** an independent check of the operator's tools.
- **Cause.** A node that a command could not shake hands with was taken for dead.
- **Fix.** If that is because its certificate has expired, its reports in etcd count, and `status` names the certificate. Commands for the program still fail until it is [renewed](renewal-after-expiry.md).
- **Test.** `security::placements::a_service_in_memory_serves_on_*`.
- **Cost.** None.
