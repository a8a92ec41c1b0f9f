# A gateway without etcd keeps the old `--connect-to`

- **Showed.** While the gateways had no etcd, `update --connect-to none` said that it was done, and the program still connected.
- **Found by** the check of the promises.
- **Cause.** Gateways enforce the rule, and get it only from etcd.
- **Fix.** For connections. Once a service has been changed by any command, its primary refuses forbidden SYNs itself, by the rule in its image (`replica-process/src/program/connect_to.rs`).
- **Cost.** Those refusals are in the node's log, and no gateway counts them.
- **Open.** Datagrams keep to a narrower rule, and anything to a wider one, only once the gateway has etcd. A new primary doesn't know who has written to the service, so it would drop answers too.
- **Test.** `outbound::a_narrower_connect_to_*`, which asserts that `connect` fails, and expects a datagram to leave.
- **Left to try.** A control daemon could sign the rule, so that nodes can show it as they do a placement. That needs a new message.
