# One signed record, and one merge
Area: Failover

**Decision.** Each service has one signed record, which names what it replaces. Everyone orders records by one pure function, and a step that needs other machines waits for
the digest of the very record. [The manual](../../docs/internals/records.md) has the rules.

## The problem

"Who has this address" was kept in five folders of etcd, four files on each gateway, a file on each node and one in the operator's home, each with rules of its own. Ids are random, so nothing said which of two
services had replaced the other. Creation times, counts of voices and waits of 5, 10 and 60 s stood in for that. Three bugs stayed open through several fixes each:
[a removed namesake](../bugs/removed-namesake.md), [the address of an unheard service](../bugs/address-of-an-unheard-service.md) and [an unaware gateway](../bugs/unaware-gateway.md).

## Choices

The sizes are arithmetic, for 10,000 services and 1,000 nodes. Nothing here was timed at that scale.

| question | chosen | not chosen, and why |
|---|---|---|
| Where the new fields go | In the placement, which replicas already pass to each other and to gateways | Beside it: every carrier would need a second message, and the two could part |
| What every node keeps | A claim of about 80 bytes, written only when a state changes | Whole records, of about 1.3 kB: when one etcd member fails, a third of the nodes would read 13 MB each, on the connections that renew their leases |
| How a new gateway learns what etcd has lost | It reads the signed records that other machines offer, and merges them itself | The controller's provisional routes, which needed their own rules for displacing and withdrawing |
| What gateways offer | Only records at an address where something else is listed or offered | All: each gateway would read a megabyte from every other |
| A record that outgrows a datagram | Pieces, whose signature shows that they belong together | Fetching it from the node, which needs a new port open between machines |
| The last release's signatures | They hold for a live record that replaces nothing, but give no new route, since they leave out `--connect-to`. The controller signs anew in place | Refusing them: a move just before the upgrade could not be followed without etcd |
| Settling a conflict | `reclaim --keep ID` | `reclaim --trust NODE`: settling deletes the loser, and an operator who trusts a node for one service would delete another's rival unawares |
| An empty etcd | Lost, unless machines in touch remember the services, or the home still has the token from `init`. After `reclaim` it starts at a random address | Always waiting for `reclaim`: rosters that agree are better evidence than that command |
| Tombstones | Unsigned | Signed: ten times the size, on every gateway for good, and they would end with their signer's certificate |

## What failed

- **The first claim that replaced another stopped every control daemon.** To read old and new values, the type was an untagged enum, and serde can't read a map with numeric keys through one.
  Tests that never reused a name passed. The unit test now has a `replaces`.
- **A forgotten gateway let the old majority answer: a counter said 11 where 16 was due.** A gateway that returns without etcd asks the old service's nodes before it lets anything out. The survivor used to answer with its later term, but a successor has another id.
  Its daemon now has the successor show its record. The first version did so only once the old replica was deleted, and failed four times of four: the old replica is kept for some seconds more.
- **The model of records and recovery found a hole in `merge`.** A recovery is given up, the old service answers and is later removed, and etcd is restored to the pending successor. A tombstone clashed with nothing, so the stale copy went live.
  A claim now says which service it was copied from.
- **`reclaim` advised deleting a serving successor.** After a restore to before a recovery, its last line offered `--keep` for the old service, though the later one was in touch. An independent check by a model found that.
  It now offers that only while no later one answers. The test of that found the old copies left for ever, three times of three: the tombstone had the backup's generation, and not the one in `replaces`.
- **"Has no copy" was inferred from five fields of a report,** and was seen to be true of sound replicas just after a restart. The replica now says so itself, once it has loaded its store. The guess was that a restarted replica reports term 0 for a moment.
  A probe of the last release did not show that, and the new test of restarts passes with the old rule too. Reading found two other ways to the same wrong answer, and both are closed:
  a fleet narrowed to one name dropped the reports of a namesake that etcd lacks, and a namesake whose nodes had reported to etcd, but missed a command's question, was not counted at all.

## Cost

- The cluster crates have 7 fewer constants of time, and about 1,100 **more** lines, where fewer were hoped for. Seven files went, but acknowledgements, conflicts, pieces and the migration are new, and the rules for whose unsigned word counts had to stay.
- Machines still tell etcd what it lacks, in two lists each. They are now lists of records, with one rule.
- Nodes and gateways keep a tombstone for each address that was ever used and is free now.
- A change of `--connect-to` takes a generation. In return it reaches a gateway without etcd.
- The first `run` of a new cluster, from any home but the one of `init`, needs `reclaim` or `--address`.

## Tests that changed

| test | change | why it is as strict |
|---|---|---|
| all that read `routes.json`, `shown.json` or `provisional.json` | They read `records.json` | The same routes are asserted. A new gateway's *first* route must now be right, where it had 3 s |
| `namesakes::without_etcd_a_removed_service_*`, `a_removed_service_whose_tombstone_is_lost_*` | The command must read the new service, where it had to refuse | The old one is never read. The refusals moved to `without_etcd_neither_*` and `a_conflict_changes_nothing_*` |
| `namesakes::reclaim_does_not_guess_*`, `one_node_of_a_removed_*`, `rm_does_not_delete_a_service_whose_address_a_removed_one_had` | They start from a true conflict | Same assertions. Their old start leaves no doubt any more |
| `namesakes::a_gateway_that_was_away_*` | It no longer waits for the old service to be reported | Its nodes now delete it at once. The returning gateway must also change over |
| `lost_etcd::run_avoids_the_address_of_a_service_of_which_no_machine_*` | `run` must be refused until `reclaim` | The address must still differ, now in both halves |
| `unaware_gateways::a_gateway_without_etcd_leaves_*`, `a_gateway_that_lacks_one_*` | The service is one that the gateway may not take from replicas | Same assertions. It learns of any other |
| `unaware_gateways::a_gateway_that_returns_*` | The gateway gets etcd back once it routes to the successor | It must now be forgotten before a recovery, and no primary answers through a forgotten one. An answer of the old group fails as before |
| `wire`: `eight_nodes_with_the_longest_names_*` | The same record and 200 `replaces`, in pieces | Each piece must fit |
| unit tests of `lost_routes`, `provisional`, `unlisted` and `addresses` | Deleted with their code | `records::tests` and `reporting` test what took their place |
