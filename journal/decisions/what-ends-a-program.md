# What ends a program
Area: Operating and security

**In short.** Each place, the evidence that it acts on, and how it behaved in interruptions and outages.

## The problem

Independent checks lost nothing to replication, and much to what is built on it: stops, health and rollouts. The fault model's rule, that silence authorises nothing, had never been applied to those.
So this lists every place that ends or restarts a program, found by searching for the stop operations, `kill_all` and `Sandbox::restart`, and for what leads to them.

## The places

| Place | Code | It acts on |
|---|---|---|
| `stop`, `restart`, `update` | `primary/src/updates.rs` | an operator's intent in etcd, with a later revision than the image has |
| `SIGKILL` at the end of their grace | the same, and `grace.rs` | time in which the program could run and commit |
| `rm` | the same, and `may_go` in `control` | that intent. The record goes at the primary's report, or at a deadline |
| `start` of a service that is not stopped | `control/src/client/revisions.rs` | the report of a primary with a majority that the program has exited |
| `apply`, `update -l` | `understudy/src/rollout` | a spec that differs, `--allow-restart` for `apply`, and [a pass of each batch before](../bugs/rollout-guessed-its-progress.md) |
| A rollout's undo | `rollout/undo.rs` | the primary's report of an exit, or of ill health that [no outage excuses](../bugs/outage-undoes-a-rollout.md). For a running program, also its word that no client has heard from it |
| `--undo-on-failure` | the same | such a failure of any service that this command has watched |
| An update that goes back by itself | `go_back` in `control/src/client/revisions.rs` | the primary's report that the program has ended, and that its files were refused |
| `--on-unhealthy restart`, and `SIGKILL` 5 s later | `primary/src/health` | failures [while the gateways and its peers answered](../bugs/outage-restarts-a-program.md), of [its own ports and threads](../bugs/outsiders-in-health.md) |
| `--restart` | `exited` in `primary/src/life.rs` | the program's own exit |
| The rest of a program whose main process has failed | `kernel/src/task/main_process.rs` | that process's exit |
| `--memory` | `sandbox/src/cut.rs`, `runtime/src/traps.rs` | a count of pages. Those of `exec` and of checks count too |
| `kill` | `kernel/src/operator/mod.rs` | an operator's request, carried out once for its id |
| Stopping a process that breaks the sandbox | `replica-process/src/service/suspect.rs` | this replica's own repeated failure while that process ran |
| `recover --accept-loss`, `restore --accept-loss`, `reclaim --keep` | `control/src/daemon` | the operator's option. [Recovery](../../docs/internals/founding-and-recovery.md) has what they wait for |

## What was tried

Each cell is one run on a local cluster of three nodes, by a script, with the fixes to health and rollouts and before those to stops. The program takes 3 s to save after its stop signal.
The fault came 1.5 s after the command. Each outage lasted 35 s: the gateways were cut off, two nodes were frozen, or all of etcd was.
The rollout had `--undo-on-failure`, and was watching its second service. Its services, and the last row's, had a check that calls another service, with `--on-unhealthy restart`.

| | killed, and given again | no gateways | no majority | no etcd |
|---|---|---|---|---|
| `stop` | one signal; saved | the same | the same | the same |
| `restart` | one signal; saved; one start | the same | the same | the same |
| `update` | one signal; saved; one start | the same | the same | the same |
| `rm` | saved; removed | the same | **removed, with no save in the log that was followed** | saved; removed, though the command failed |
| a rollout | watched the second again; no further restart | waited; passed | waited; passed | passed, and said that the verdict was not saved. The repeat watched that service again |
| a restart for health | (no command) | none; the log said why | none | none |

A rollout through a lost majority of over a minute was also run: it stopped, and undid nothing. `life::canaries` repeats failed ones.
The other places were only read, and so was an undo that is itself interrupted or meets an outage. That leaves the failure on record, and the update in place.
