# Two stolen keys can have a service taken for removed
Area: Security

- **Showed.** A gateway's key and one more say that a service was removed. That stops its repairs and commands. If etcd has lost the service, `reclaim` then deleted it.
- **Found by** reading the threat model, by a model.
- **Cause.** A removal that etcd has lost counts on the word of two machines, since no signature covers a tombstone.
- **Mended in part.** The nodes of a service that `reclaim` removes on such word move its files to `kept/ID`, and the command says so.
- **Then the stop was mended too.** `reclaim` ends a service only once every gateway has told what it holds, and none has the service in force. Whoever has the keys of all gateways can stop its traffic anyway.
  Otherwise the service goes on, and the command names `reclaim --keep`. So after a real removal that one gateway has missed, an operator must keep the service and remove it again.
- **Open.** Two keys still stop a service's repairs and commands, until they are revoked or the operator keeps it. Signed tombstones would not end that: a forged claim of a successor does the same, so every node's roster would need a signature for each service.
- **Test.** `security::impostors::two_stolen_keys_and_a_lost_etcd_*`. It asserts that the service goes on, and is marked because that takes `--keep`.
- **Cost.** The files of a service that really was removed while its nodes were away, and whose removal etcd then lost, stay until an operator deletes them.
- **Weighed and left.** Signing tombstones was designed, and not built. Nodes keep only claims, in a form to which the last release accepts no further field. Its tombstones have no signature, and must still count,
  or a removed service would answer again; so a thief would forge that kind. Each record would first have to say that only a signed tombstone ends it.
