# Renewed credentials reached neither etcd nor a running backup
Area: Commands and control

- **Showed.** After an expiry and `renew`, nodes stayed `down (no etcd)`, and `backup --every` failed each round. It also aborted when its log's disk was full.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Both read their credentials once. And `eprintln!` panics.
- **Fix.** Each connection to etcd, and each round, takes the latest. The backup's messages may fail.
- **Test.** `security::placements::a_node_and_a_running_backup_*`.
- **Cost.** None.
