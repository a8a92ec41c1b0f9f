# Journal

Why each part is as it is: the problem, the options, what was measured, and what went wrong. An entry tells of the
commits that it names, and later ones may overtake it. [`docs/`](../docs) says how things are now.

Start with [the baseline](baseline.md), [when to cut an epoch](epochs.md) and [replication](replication.md).

| Decisions | |
|---|---|
| Running a program | [the trap](trap.md), [the kernel as records](kernel-as-records.md), [files](file-system.md), [files on disk](files-on-disk.md), [pipes and sockets](pipes-and-sockets.md), [epoll](epoll.md), [TCP](tcp.md), [ordinary programs](ordinary-programs.md), [saves, collectors and threads](background-work.md), [long calls](long-calls.md), [the memory limit](limits-after-a-restore.md) |
| Epochs | [the baseline](baseline.md), [when to cut](epochs.md), [how often](pacing.md), [the shared mapping](shared-mapping.md), [finding writes](drafts.md), [copy-on-write frames](image-shared-frames.md), [the disk log](disk-log.md), [the commit path](commit-path.md), [the bytes](epoch-bytes.md), [the scrub](scrub.md), [the default durability](default-durability.md), [the budget](budget.md), [one log each](one-log-each.md) |
| Failover | [replication](replication.md), [the fence](fence.md), [noticing failures](failure-detection.md), [the stall](failover-stall.md), [clients' timers](client-timers.md), [reordering](reordering.md), [transport](transport.md), [QUIC](quic.md) |
| Sharing machines | [fair shares](fair-shares.md), [density](density.md), [rebuilds](rebuild-bandwidth.md), [300 nodes](scale.md), [overload](overload.md) |
| Gateways | [floods](floods.md), [clients with one address](one-address.md), [tickets](tickets.md), [trains of packets](trains.md), [where a service may connect](egress.md) |
| Operating | [the control plane](control-plane.md), [observation](observation.md), [upgrades](upgrades.md), [rights and revocation](rights.md), [a first use](first-use.md) |
| Testing | [the load generator](load-generator.md), [the local cluster](local-cluster.md), [the campaign](campaign.md), [drains](testing-drains.md), [zombies](zombie-tests.md), [two cores](two-cores.md), [separate machines](separate-machines.md) |

| Bugs, each with its cause and its test | |
|---|---|
| By where they were | [the sandbox](failures-sandbox.md), [TCP](failures-tcp.md), [the node](failures-node.md), [lagging backups](lagging-backups.md), [the control plane](failures-control.md), [drains and ports](failures-fleet.md) |
| By what found them | [the simulator](failures-replication.md), [the campaign](failures-campaign.md), [failover tests](failures-failover.md), [power cuts](failures-durability.md), [real programs](failures-programs.md), [reading](failures-review.md) |
