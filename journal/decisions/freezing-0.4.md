# Freezing release 0.4, and what became of the tests that mixed 0.3
Area: Operating and security

a9842342 is release 0.4. Upgrades go one release at a time, so this build speaks protocols 7 and 8, and reads every stored version.

## What was frozen

| Fixture | Written by |
|---|---|
| `state-4` | a9842342's own test, before any other change |
| `release-4`: an archive, a standby with a mark, a folder of backups, and both sites' etcd, with sealed specs and a secret | a9842342's release build, in two local sites, of which one took over a service. Points after the sixth, the standby's credentials and an invitation were left out |
| `protocol-7/headings.more` | the same test. The release could send three headings that its own fixture lacked |

A whole stored cluster was weighed, and not chosen: its certificates would expire, and its archive would prune itself. `operating::releases` makes those afresh, with each release's own build.

## Tests that mixed daemons of 0.3 with ours

| Test | Now |
|---|---|
| the upgrade node by node, `local_segments_go_*`, three of `old_bytes::mixed_releases` | the same steps with 0.4. The upgrade also carries an archive and a secret |
| `the_specs_of_0_3_are_sealed_*` | goes by the paused upgrade. Its step back to 0.3's control daemons is gone, since those can't run beside ours |
| `an_upgraded_node_that_could_not_run_a_program_*` | goes by the paused upgrade too, so it no longer shows the warning while the program still serves |
| three tests of options that were refused beside daemons of 0.3 | deleted. The options that are new since 0.4 have such a test |
| five of `routing::without_realm` | deleted with gateways that declare no realm. The three about what 0.3 saved stay |

## What is left of protocol 6

The failure detector's rule for nodes of 0.3 (`detector/src/compat/protocol6.rs`), whose fields protocol 7's heartbeats still carry, and a few checks of a peer's version in `wire`, `replica-process` and `control`. No peer can reach them.
