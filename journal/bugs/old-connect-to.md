# A gateway without etcd keeps the old `--connect-to`
Area: TCP and gateways

- **Showed.** While the gateways had no etcd, `update --connect-to none` said that it was done, and the program still connected.
- **Found by** the check of the promises.
- **Cause.** Gateways enforce the rule, and get it only from etcd.
- **Fix.** For connections. Once a service has been changed by any command, its primary refuses forbidden SYNs itself, by the rule in its image (`primary/src/connect_to.rs`).
- **Cost.** Those refusals are in the node's log, and no gateway counts them.
- **Later.** The rule is part of [the signed record](../decisions/one-record.md), which replicas show to a gateway without etcd.
- **Open.** `update` doesn't wait until the gateways have it, so a datagram can still leave in the milliseconds that their check takes. A new primary doesn't know who has written to the service, so it would drop answers too.
- **Test.** `outbound::a_narrower_connect_to_*`, which asserts that `connect` fails, and allows for such a datagram.
- **Left to try.** Gateways could acknowledge that record, as they do a suspension.
- **Since then,** [declared realms and the primary's own check](../decisions/realms.md) have mended what was open.
