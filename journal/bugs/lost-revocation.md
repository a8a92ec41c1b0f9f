# A revoked admin removed a service
Area: Security

- **Showed.** One control daemon's disk was full during `revoke`, and it obeyed that key for good. So did all three, after etcd was lost and they were set up again from their issued folders.
  A revoked node also kept its links, and its tunnels for 30 minutes.
- **Found by** an independent check of backups and recovery, by a model. The threat model admitted the links.
- **Cause.** The list was only a file, read at each handshake. A write that failed was logged and dropped. Only a control daemon's own list was ever given back to etcd, and nothing looked at the list after a handshake.
- **Fix.** The list that counts is in memory (`wire/src/revoked.rs`), and a thread saves it until that succeeds. A node tells its replicas. Links, tickets, tunnel sessions and TLS connections end when their peer is added,
  and so does a call whose body is still arriving, which could otherwise be held open and finished later. A control daemon signs each revocation, so that any node or gateway can give it back.
  `revoke` asks every daemon, and names those that have not saved it.
- **Tests.** In `security::rights`: `a_revocation_holds_at_a_daemon_that_cannot_save_it_*`, `nodes_give_a_revocation_back_*`, `a_revoked_backup_that_goes_on_*` and `a_request_that_was_begun_before_*`. In `wire`: `a_revocation_ends_*`.
- **Cost.** About 1 kB for each revocation, in etcd and on each disk. `revoke` takes up to 3 s longer if a daemon is silent. A primary that is revoked with `--force` fails over, where it used to hand over.
- **Weighed and left.** Taking the word of two nodes needs no signature, but two stolen keys could then revoke every admin and node for good.
