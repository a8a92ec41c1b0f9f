# A gateway without etcd keeps the old `--connect-to`

- **Showed.** While the gateways had no etcd, `update --connect-to none` said that it was done, and the program still connected.
- **Found by** the check of the promises.
- **Cause.** Gateways enforce the rule, and get it only from etcd.
- **Open.** The new rule holds at a gateway as soon as that has etcd.
- **Test.** `outbound::a_narrower_connect_to_*`, which is expected to fail.
- **Left to try.** A control daemon could sign the rule, so that nodes can show it as they do a placement. Or the primary could apply it too.
