# SIGTERM to two nodes cost a service in memory its connections
Area: Replication

- **Showed.** Beside a third node whose syncs took 3 s, two or three of six services held until `recover --accept-loss`. Stopping all three nodes always did that.
- **Found by** an independent check of the known limits, by a model.
- **Cause.** Only the author of the last epochs may rally such a group, and only its process knew that it was. It left with no successor, and nothing recorded that its log was whole.
- **Fix.** As its node's last step it steps down, syncs, and saves the position at which its term ended (`replica/src/leaving.rs`). That counts only while the log ends just there, and is the best. So it needs no clearing, and no new message.
- **Weighed.** Having each stopping replica acknowledge only from its disk would hold clients just when a node is stopped for a hung disk.
- **Test.** `machines::a_service_in_memory_*`, and `restart_tests::leaving` in `replica`.
- **Cost.** A node with no successor for such a service waits for its own disk, up to 68 s in all. The position follows the ballot's other fields, where e60a440 doesn't look.
