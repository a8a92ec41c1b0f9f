# A gateway's stolen key could hold any service
Area: Security

- **Showed.** One datagram with a later term, from the key of a listed gateway, made a healthy service release nothing more. That was written to its disks, so only
  `recover --accept-loss` ended it, which resets every connection. Any gateway's key can have itself listed.
- **Cause.** Gateways [became witnesses](../../docs/internals/restarts.md#gateways-as-witnesses) against old disks, and were believed without proof.
- **Fix.** A group gets a secret when it is created or imported, and keeps it in every membership. A primary seals the position in each message with it
  (`replica/src/secret.rs`). A gateway keeps the seal with its record, and for a contradiction both statements. A record that is news and lacks that proof counts as silence.
  A later term alone only makes the primary ask for the record.
- **Test.** `security::insiders::a_listed_gateways_key_can_not_hold_a_service`, and `a_gateway_holds_a_service_only_with_what_a_primary_has_said`, in `replica`.
  The simulator's script about the last term of all expected such a lie to hold the service. It now requires that it doesn't, and then seals it, to check the recovery as before.
- **Cost.** Five bytes and one short hash for each message to a gateway; speed was not measured. A primary learns of a later term a round trip later.
  Five bytes are all that a full packet leaves, so a forger needs about 500 billion datagrams.
- **Later.** A group of the first release had no secret, nor had one that was recovered from a copy with no membership. Any term now begins with one if the group has none. Replicas go by it only once it is committed,
  so no disk can have another, and one from before believes as before. A gateway could also use up all terms, by claiming to have backed a rally for the last one, so that even `--trust-disks` did nothing. Candidacies are now sealed too.
  Tests, in `replica`: `a_group_of_the_first_release_is_not_held_*`, `a_gateway_that_claims_to_have_backed_*`.
- **Left.** By silence a gateway can make a majority wait for `--trust-disks`, as a dead one must. If two old disks go back to before the secret and make another, a gateway that missed their rally still lets nothing out, but is not believed when it says why.
- **A limit.** A gateway that claims a lease puts off `recover --accept-loss` until it is revoked. The refusal names it, and nothing is lost. It looks just like a gateway whose clients are being served.
  So `recoveries::the_one_gateway_that_claims_a_lease_*` uses such a one, and checks the name and the remedy.
- **Tried in vain.** Weighed and not built: a signature for each term proves no index, so a forger could still claim one entry more than the next primary has.
  A living primary could seal a number of the recovering replica's choice. But a majority that is changing primaries can seal nothing, and a copy from before the secret can check nothing, so a recovery would go ahead beside them and lose answers.
- **Built, and taken out.** The recovering replica sent a challenge, which only a primary with a majority could seal, and a gateway's bare word counted for 10 s between two such seals. That ended the delay.
  But a copy whose secret is not the living group's, as after a recovery from a copy with no membership, then took an honest gateway for a liar, and was recovered beside that group.
  Any [fault on the challenge's way](asker-evicts-the-primary.md) did the same. To believe what can't be checked gives the liar its way back. Lost answers are worse than a wait that `revoke` ends.
