# After etcd was lost, `secret set` reached no service and succeeded
Area: Commands and control

- **Showed.** Before `reclaim`, a stolen key stayed in use. `secret rm` deleted one that was in use, and `spec > fleet` emptied the file.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** These commands asked only about the services that etcd had.
- **Fix.** `Fleet::require_all` fails while a node is ahead of etcd, or machines remember a service that it lacks. The `secret` commands and each pick by `-l` go through it.
- **Test.** `operating::secrets::a_secret_is_sealed_*`.
- **Cost.** They wait for `reclaim`, or for `forget` if such a service's nodes are gone.
