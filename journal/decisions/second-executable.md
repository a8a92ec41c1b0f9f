# Test equipment in an executable of its own
Area: Testing

- **Problem.** The packaged command held benchmarks, campaigns and local clusters, and every operator's command asked whether it was in one.
- **Choice.** Move them to `understudy-lab`, and let any cluster's folder name the network namespace from which it is reached.
- **Result.** The package has none of them, and the commands are typed as before.
- **Since 0.4** the package has `understudy-lab` and `understudy-lab-replica` again, as executables of their own. Without them the README's `dev up` failed for anyone who had no checkout. The command and the replica still link no test equipment. A second package was weighed, and would have been one more step before a first service.

**Reaching a local cluster.** Its networks have no way in, so an operator's command must enter the clients' namespace. The options were weighed, not measured:

| | |
|---|---|
| Hand every command over, to be run again under `dev exec` | `run --publish` and `web` must listen outside before they enter. |
| Mount the namespace on a file in the folder | A mount outlives a crash, which [the local cluster](local-cluster.md) was built to avoid. |
| A link to `/proc/PID/ns/net` | Once the cluster is gone and the id is used again, it leads to the real network. |
| **A link, `netns`, to a descriptor on which the clients' router holds its namespace** | A stranger with the same id would need a network namespace on that very descriptor. |

The forwarder of `run --publish` used to be put in the cluster's control group, so that `dev down` would end it. It now ends when its folder holds no cluster.

**The faulty disk** is a crate of its own, behind the two calls with which the store writes. Only `understudy-lab-replica` links it, which is the replica's
`main` with that disk passed in, and `node --disk-faults` starts that one. A test reads the packaged executables' symbols. These too were weighed, not measured:

| | |
|---|---|
| A feature for test builds | A release's `dev fault kill` could not lose unsynced writes. |
| A preloaded library, as for clocks | It must guess which descriptors are the store's, and would miss in silence a write that goes round the C library. The store's own tests would need a second faulty disk. |
| The lab's crate builds that executable | `cargo test -p understudy` would then try an old replica, with no sign of it. |
| **The command's crate builds it, under a default feature** | One more executable to link. Local clusters run the packaged replica only with `dev up --plain-disks`, and in the benchmarks that ask for plain disks. |
