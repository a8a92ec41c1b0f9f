# A gateway's stolen key could hold any service

- **Showed.** One datagram with a later term, from the key of a listed gateway, made a healthy service release nothing more. That was written to its disks, so only
  `recover --accept-loss` ended it, which resets every connection. Any gateway's key can have itself listed.
- **Cause.** Gateways [became witnesses](../docs/replication.md#gateways-as-witnesses) against old disks, and were believed without proof.
- **Fix.** A group gets a secret when it is created or imported, and keeps it in every membership. A primary seals the position in each message with it
  (`replica/src/secret.rs`). A gateway keeps the seal with its record, and for a contradiction both statements. A record that is news and lacks that proof counts as silence.
  A later term alone only makes the primary ask for the record.
- **Test.** `security::insiders::a_listed_gateways_key_can_not_hold_a_service`, and `a_gateway_holds_a_service_only_with_what_a_primary_has_said`, in `replica`.
  The simulator's script about the last term of all expected such a lie to hold the service. It now requires that it doesn't, and then seals it, to check the recovery as before.
- **Cost.** Five bytes and one short hash for each message to a gateway; speed was not measured. A primary learns of a later term a round trip later.
  Five bytes are all that a full packet leaves, so a forger needs about 500 billion datagrams.
- **Left.** A group of the first release has no secret, and believes as before. It can't be given one later: a disk that had gone back could have another, and would then take the truth for a lie.
  A lying gateway can still put off a rally of a majority, or a recovery, until it is revoked.
- **Tried in vain.** Weighed and not built: a signature for each term proves no index, so a forger could still claim one entry more than the next primary has.
