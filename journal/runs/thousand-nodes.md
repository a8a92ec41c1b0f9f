# A thousand mock nodes
Area: Many machines

- **Problem.** The control plane's figures for a large fleet came from pure functions of made-up fleets. With the real daemons, a restart of etcd kept 1,000 nodes out for 52 s, and a lost rack's placements took 35 s to write.
- **Choice.** Have etcd's front share listings, compress the nodes' reports, and do the work that grows with the fleet less often in a large one.
- **Result.** 10 to 13 s, with hardly a node connecting twice, and 13 to 16 s. Reports are still in etcd.

`understudy bench control` runs etcd, the control daemons, a gateway and the command as they are. Its nodes hold leases, watch and report through the real code, and host nothing.

## What it found

These are single runs with 1,000 nodes and 10,000 services. All daemons and the mocks shared eight cores of an AMD machine that was busy with compilers, and one real disk.

| | at first | the first four changes | all six |
|---|---|---|---|
| All nodes start: s, and sessions | 51, 2,635 | 6.3, 1,000 | 8.8, 1,000 |
| etcd restarts: s, and sessions | 52, 2,682 | 12.0, 1,000 | 12.8, 1,000 |
| CPU time of etcd and its fronts for that, s | 254 | 47 | 51 |
| A lost rack has its new placements, with 2 s to notice, s | 37 | 16.0 | 17.7 |
| CPU time for that of etcd, control and the gateway, s | 117, 78, 32 | 44, 22, 8 | 51, 25, 9 |
| Its longest pass, ms | not measured | 870 | 437 |

The first column flatters the changes: that run did not yet wait for the fleet to even out, so moves for balance went on throughout. The changes of one column were not measured apart.
Only the first touches listings, and a rack's loss makes none.
A second run of the last column, with the machine less busy, had 7.0 s and 1,116 sessions for the start, 10.4 s and 1,012 for the restart, and 15.3 s for the rack. Its longest pass of all was 299 ms, where the first run's was 472.

1. **Shared listings.** Each node lists the roster when it connects, 2 MB here. Those listings delayed the renewals of leases, so nodes gave up and listed again. A front now puts one such question
   at a time, and gives the answer to all who had asked before it was put.
2. **Compressed reports.** A node writes all of its reports when one changes, about 24 kB. By count, a rack's loss made seven times as many bytes of reports as of records.
3. **Longer pauses.** Above 2,000 services, the pauses between a node's reports, the controller's passes, the looks for events, and the saves and installs of tables grow in proportion.
4. **A gateway's forwarding threads get the lines that changed.** They used to stop for a whole new table, up to every 20 ms.
5. **A pass changes at most 1,200 records,** which is a rack of the reference fleet. Commands wait while they are written.
6. **The planner finds nodes by hash,** and skips searches that can find nothing. At rest this gained nothing that the noise let us see.

[Three runs on a quieter machine](../../docs/operate/capacity.md#the-control-plane) had longest passes of 309, 304 and 259 ms, so the target of 0.3 s is just missed.

## Not built

- **Resuming a watch from a revision.** A restored etcd gives old revisions out again, and restores leases too, so a node could not tell that its copy was of another history. It would also not help when a whole fleet starts.
  A shared listing is always fresh. Its bytes still go to each node: 2 GB here, and 150 MB for the reference fleet.
- **Pages.** Their use was to bound etcd's memory, and it now has one listing of a folder at a time.
- **Reports outside etcd.** That would spare it most of its remaining work during repairs. But control takes a node that reports a later record than it knows for proof that etcd has gone back, and only one ordered watch makes that sound.
  It would not free the front either, since nodes also write their own records, and what they have saved.
- **A pass that looks only at what changed.** Its profile is flat, and mostly misses of the cache.

## Wrong guesses

- That the pass was what breaks first. It was a few percent of the time that a lost rack took.
- That the benchmark of made-up fleets would say where the pass's time goes. In a test build it mostly measures calls that a release inlines.
