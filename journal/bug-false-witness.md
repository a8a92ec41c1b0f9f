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
- **Later.** A group of the first release had no secret, nor had one that was recovered from a copy with no membership. Any term now begins with one if the group has none. Replicas go by it only once it is committed,
  so no disk can have another, and one from before believes as before. A gateway could also use up all terms, by claiming to have backed a rally for the last one, so that even `--trust-disks` did nothing. Candidacies are now sealed too.
  Tests, in `replica`: `a_group_of_the_first_release_is_not_held_*`, `a_group_that_is_recovered_from_a_copy_with_no_membership_*`, `a_gateway_that_claims_to_have_backed_*`.
- **Left.** By silence a gateway can make a majority wait for `--trust-disks`, as a dead one must. If two old disks go back to before the secret and make another, a gateway that missed their rally still lets nothing out, but is not believed when it says why.
- **Later.** A gateway that claimed a lease put off `recover --accept-loss` until it was revoked. Review found it. The recovering replica now sends a challenge, which gateways pass to their primary.
  That seals it once a majority has confirmed a later round, just as it grants a lease. A gateway's bare word counts for 10 s in all between two such attestations (`replica/src/inquiry.rs`).
  An honest one claims a lease for only 2.4 s after the last grant, so a majority that is changing primaries is waited for as before. A copy with no secret believes as before.
  Tests: `a_gateway_that_claims_a_lease_*` and `an_attestation_puts_off_a_recovery_only_once`, in `replica`, and the simulator's `a_recovery_waits_for_as_long_as_a_majority_attests`.
  The first used to wait for the group to serve, which its bench, that makes no copies, can't after any recovery. It now waits for the order to be carried out.
- **Its cost.** Two new messages and two new fields in protocol 3. A liar still delays a recovery by 11 s. A copy whose secret is not the living group's, as when that was recovered from a copy with no membership,
  takes an honest gateway for a liar. If it reaches none of that group, the operator's order is then carried out beside it.
- **Weighed and not built.** A signature for each term proves no index, so a forger could still claim one entry more than the next primary has.
