# A rewind took a serving service down while its standby was out of reach
Area: Commands and control

- **Showed.** On six nodes, `restore --accept-loss` removed the old service, and its successor held for the standby's word. The command said nothing.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** Only the old service's nodes have that word, and the successor was placed on others.
- **Fix.** A bound successor keeps the old nodes. It is committed only once most of its replicas are cleared, so ending the command brings the old service back. A service that itself waits is refused, and any command that waits for a standby says so. Each restore is tried out whole before its first service is suspended.
- **Test.** `sites::rivals::a_restore_in_place_keeps_the_nodes_*`.
- **Cost.** Those nodes hold both services for a while, as in a recovery.
