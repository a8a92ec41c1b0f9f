# An upgrade put old and new gateways in different realms
Area: TCP and gateways

- **Showed.** Two gateways had `unique_clients = true`. One was upgraded, and the other died. A worker in `BLPOP` heard nothing for the 20 s watched.
- **Found by** an independent check of the gateways, by a model. It came with [the declared shared realm](twin-ends-a-connection.md), and was in no release.
- **Cause.** On the wire that realm has a name. An old primary took it for another than that of the old gateways, and never tried the new one.
- **Fix.** A gateway tells a replica of protocol 5 the value that old gateways send.
- **Test.** `an_earlier_release_is_told_the_shared_realm_*`, in `wire`, checks only the values. A script with both releases showed the rest.
- **Cost.** With that setting, one more look-up for each message.
- **Left as it is.** The name still reaches an old primary in what a gateway sends before it has heard that replica, and in what an upgraded backup relays.
