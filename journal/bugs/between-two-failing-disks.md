# A lost copy went to and fro between two failing disks
Area: Commands and control

- **Showed.** Both disks of one rack failed their syncs. Every 45 s the replica moved to the other, while two sound nodes were idle. Balance once sent a protected service back there.
- **Found by** an independent check of the replicas, by a model.
- **Cause.** A rack of its own outweighed the doubt of a node, and balance didn't look at that doubt. It also began only when a replica had been given up.
- **Fix.** A doubted node is the last choice, and gets nothing for balance, as a stand-in, or to make room. A node is doubted as soon as any replica on it reports an error of its disk, so new services keep off it too.
- **Test.** `placement::tests::failing_disks` in `control`.
- **Cost.** A service may be in two racks until 10 minutes after the third's disks have last failed. Balance then tries one again, and keeps the old copy until the new one is current.
