# Nodes that had never heard of a standby could serve beside its takeover
Area: Replication

- **Showed.** In the model `authority`. `--standby west` and `--standby none` both reached only two of five nodes, and west heard only of the first. After a power cut the other three served, though west had taken over. With three replicas it took a rolled-back disk.
- **Found by** a reading of the fault model and the journal, by a model.
- **Cause.** A primary holds if its image has a standby that its assignment lacks. After `--standby none` the image had none either.
- **Fix.** The image keeps the last revision that had a standby (`records::last_bound`).
- **Weighed.** To take no point until most nodes have the bond. That fails once the members change.
- **Test.** `the_image_remembers_the_last_revision_*` in `primary`, and the model's `ImageForgetsTheBond`, in the place of the test that showed the fork. No cluster test has five replicas for this.
- **Cost.** One small record. A primary with so old an assignment holds until it hears from etcd or a peer.
