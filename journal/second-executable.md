# Test equipment in an executable of its own

- **Problem.** The packaged command held benchmarks, campaigns and local clusters, and every operator's command asked whether it was in one.
- **Choice.** Move them to `understudy-lab`, and let any cluster's folder name the network namespace from which it is reached.
- **Result.** The package has none of them, and the commands are typed as before. The faulty disk is still in the replica's store.

**Reaching a local cluster.** Its networks have no way in, so an operator's command must enter the clients' namespace. The options were weighed, not measured:

| | |
|---|---|
| Hand every command over, to be run again under `dev exec` | `run --publish` and `web` must listen outside before they enter. |
| Mount the namespace on a file in the folder | A mount outlives a crash, which [the local cluster](local-cluster.md) was built to avoid. |
| A link to `/proc/PID/ns/net` | Once the cluster is gone and the id is used again, it leads to the real network. |
| **A link, `netns`, to a descriptor on which the clients' router holds its namespace** | A stranger with the same id would need a network namespace on that very descriptor. |

The forwarder of `run --publish` used to be put in the cluster's control group, so that `dev down` would end it. It now ends when its folder holds no cluster.

**Not done: the faulty disk.** `node --disk-faults` still switches on some sixty lines in `image/src/store/disk.rs`. A feature for test builds would leave a release's
`dev fault kill` unable to lose unsynced writes. A preloaded library, as for clocks, would keep the daemons the same as in production, and is the way to try.
It must work inside a replica's jail, and the store's own tests need a faulty disk too.
