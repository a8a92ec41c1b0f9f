# Passwords were printed, and lay in etcd in the clear
Area: Security

**How it showed.** A password from `--env-file` appeared in `apply --dry-run`, in `spec`, and in etcd's files. The first two end up in CI logs and in version control.
An independent check of operating a fleet, by a model, found it.

**Fix.** Commands print values only with `--show-env`. `spec` prints `--env-ref KEY=ID`. Control daemons seal whole specs in etcd, since commands have passwords too.
They alone read specs there, so nodes, gateways, exports and backups don't change.

## References

| Option | |
|---|---|
| a marked value, such as `KEY=ref:...` | needs an escape for real values that look like one, and a slip stores the mark as the password |
| only the name, meaning "as it is" | needs no key, but an earlier output could no longer take an update back, and drift would pass unseen. Kept as the form without an id, for control daemons of 0.3 |
| a plain or salted hash | confirms guesses |
| a secret salt in each spec | would hold across clusters, but changes digests, ends the sharing of specs, and 0.3 would drop the field |
| **an option of its own, with a keyed hash of service, variable and value** | chosen. It means nothing in another cluster, also for a restored service |

## The key

| Option | |
|---|---|
| in etcd | protects nothing |
| derived from each daemon's private key, and wrapped in etcd | lost when a control plane is issued anew beside a copy of etcd, which is the usual disaster |
| only derived from the authority | can't be lost, but an upgraded cluster would stay in the clear until someone fetched the offline authority |
| only generated by the daemons | needs no operator, but makes three folders precious that were not |
| **derived, and generated only until that arrives** | chosen. One keyring serves both, and `reclaim` covers the loss of a generated key, since nodes have each present spec |

**When.** A control daemon of 0.3 can't read a sealed spec, and the manual lets a cluster go back until its last node is upgraded. So sealing waits for both: all nodes, and each control daemon's word that it has saved the key.
`init` marks its key as shared, so that a new cluster's first service is sealed even while a daemon is down.

**Old revisions.** Compaction only frees pages, so each member is defragmented too. A key in etcd says that this is still due, and so outlasts the controller.
A new cluster never does it, since a compaction cancels the watches that lag.

**What failed.** Admission wrote a spec only if no service had its digest. After a lost key, a restore to the previous spec then waited for ever for a spec that nobody could open. The upgrade test found it, and admission now always writes.

## Found later

By an independent check of secrets, by a model:

- Control daemons that were issued anew didn't know their key to be shared. While one was away, the others wrote specs in the clear, which the write-ahead log kept.
  The authority's folder now says that its cluster was made with the key. In an upgraded cluster, a spec that is sealed with a key shows that it is shared.
- `run app -e A=1 B=secret server` took `B=secret` for the program, and so put it in the error and in the node's report in etcd. Such a command is refused.
- Refusals of a command line repeated a stray `KEY=VALUE`, and any refusal repeated an `--env` that it could not read. Neither is shown now.

## Left

- A stray word without `=`, such as the second half of a value that lacks its quotes, is repeated in the refusal.
- An upgraded cluster that loses both its control daemons' folders and either etcd or a generated key writes specs in the clear until all those daemons are back.
- etcd's write-ahead log keeps earlier values until etcd drops its files. No call of etcd's forces that. A member that rejoins with an empty disk has none.
- A spec's digest is a plain hash, which nodes of 0.3 check. Whoever knows the rest of a spec can try guesses against it.

**Cost.** About 780 lines more with unit tests, and two time constants: how often keys are exchanged, and how often the controller looks whether it may seal. Before there were none.

**Tests.** `operating::secrets`, and the unit tests in `keyring.rs`, `references.rs` and `fleet_file.rs`.
