# Decisions

Part of [the journal](../README.md). `scripts/journal-index` writes this page.

## Disks and files

- [A log that no commit waits for takes a second flush, and no double](spared-log.md)

## Epochs

- [The replicas' allocator, and huge pages](allocator.md)
- [Applying epochs in batches](batched-apply.md)
- [One budget, and work paid for by the batch](budget.md)
- [The lines that changed since any moment](changed-lines.md)
- [Cheaper cuts](cheaper-cuts.md)
- [How fast to write a checkpoint](checkpoint-pace.md)
- [A core for each round](claims-on-cores.md)
- [Letting a starting program's rewrites merge](cold-compilers.md)
- [Dropping the copies of cold pages](cold-copies.md)
- [What a round's fixed cost is made of](cold-rounds.md)
- [A promoted program's first requests](cold-start.md)
- [From the cut to the client](commit-path.md)
- [The cut: in place, spared, and sent by other threads](cut-in-place.md)
- [The default durability](default-durability.md)
- [What reaches the disk](disk-bytes.md)
- [The disk log: flushes that change no metadata](disk-log.md)
- [Booking the disk ahead](disk-turns.md)
- [Finding writes: traps, scans, or a log of faults](drafts.md)
- [The bytes in an epoch](epoch-bytes.md)
- [When to cut an epoch, and who gets the supervisor](epochs.md)
- [Finding a record without a search](finding-records.md)
- [A home core for each primary](home-core.md)
- [Spending idle cores on latency](idle-cores.md)
- [The image: one copy-on-write mechanism for fork, undo and copying](image-shared-frames.md)
- [Checkpoints of what changed](incremental-checkpoints.md)
- [Live pages, with the image as their twin](live-pages.md)
- [How long the log may grow](log-length.md)
- [Programs that write many pages](many-pages.md)
- [Starting a thousand processes](many-processes.md)
- [One log for each replica, not one for the node](one-log-each.md)
- [How often to cut](pacing.md)
- [Patching the image after the program has gone on](patching-late.md)
- [Private pages over the image](private-pages.md)
- [Processes that hand over to each other](relays.md)
- [A period that follows the room that there is](room-for-rounds.md)
- [Rounds, with a period that follows the machine's load](rounds.md)
- [Comparing the copies while the service runs](scrub.md)
- [The program maps the image, and faults tell us what it writes](shared-mapping.md)
- [The last milliseconds of a full machine's p99](tail-of-a-full-machine.md)
- [One mapping for a heap, protected where it is touched](wide-mappings.md)

## Failover

- [AF_XDP on the clients' side](af-xdp.md)
- [Blocks of addresses, and further networks](blocks.md)
- [A client's own timer](client-timers.md)
- [What a commit costs, small or large](cost-of-a-commit.md)
- [Heartbeats that echo each other](echoes.md)
- [How long a failover stalls](failover-stall.md)
- [Noticing that a replica has failed](failure-detection.md)
- [The fence, and gateways that can't reach the primary](fence.md)
- [What one client can make us keep](floods.md)
- [How much of a gateway's work can be avoided](gateway-floor.md)
- [When a gateway is healthy](gateway-health.md)
- [The gateway's own work](gateways-own-work.md)
- [How long packets gather in a gateway, and what they share](gathering.md)
- [One queue and one horizon for a primary's input](horizon.md)
- [Keeping a vote through a restart, and memory through a full disk](keeping-the-vote.md)
- [Backups that lag, and links that crawl](lagging-backups.md)
- [QUIC packets of 16 kB](large-packets.md)
- [A lease ends when its holder shows the new term](leases-that-end-early.md)
- [A model of records, founding and recovery](model-of-authority.md)
- [Failovers that had no cause](needless-failovers.md)
- [Deleting timelines and trials](no-timelines.md)
- [One rule for a client's old bytes](old-bytes.md)
- [Clients on two machines with one address](one-address.md)
- [One detector, and slow is not dead](one-detector.md)
- [One primary, for the product and the simulator](one-primary.md)
- [One signed record, and one merge](one-record.md)
- [One transport between replicas: QUIC](quic.md)
- [Declared realms](realms.md)
- [Two old disks were believed after a gateway's silence](record-of-an-absence.md)
- [Replica links that reorder or lose packets](reordering.md)
- [Replication: what Raft decides, and what a restart means](replication.md)
- [A realm is required](required-realms.md)
- [Routes that follow the gateways](routing.md)
- [Small MTUs, and BFD's ports](small-mtu.md)
- [Fewer syncs in a row after a restart](syncs-in-a-row.md)
- [One handshake for each node and gateway](tickets.md)
- [What a packet costs a gateway](trains.md)
- [Transport: TLS between replicas, Noise to the gateways](transport.md)
- [What resets a connection](what-resets-a-connection.md)
- [Witnesses are the gateways that a group uses](witnesses-in-use.md)

## Operating and security

- [A quicker crash](a-quicker-crash.md)
- [Balance leaves alone what clients' waits have arranged](balance-after-flights.md)
- [The control plane: one guard, one key a node, and nothing deleted on absence](control-plane.md)
- [Copysets, one wave of repairs, and a bounded pass](copysets.md)
- [A job says that it is one](declared-jobs.md)
- [Switches that are off by default](defaults.md)
- [Where a service may connect to](egress.md)
- [Five replicas](five-replicas.md)
- [Freezing release 0.4, and what became of the tests that mixed 0.3](freezing-0.4.md)
- [A drain hands over first, and a reboot keeps its seats](hand-over-first.md)
- [Health](health.md)
- [The replica's jail](jail.md)
- [Which process is the program](main-process.md)
- [A manual in four parts, and tests of it](manual.md)
- [Moving by what clients feel](moving-by-waits.md)
- [A machine moves in as it is](moving-in.md)
- [The operator names what a release owns](named-releases.md)
- [The operator names what a program reloads](named-reloads.md)
- [Numbered releases, and one place for old formats](numbered-releases.md)
- [Watching a fleet without writing to etcd](observation.md)
- [One tree for each service](one-tree.md)
- [Noticing a crash in 50 ms](pulses.md)
- [New files with no restart, and freeing the old ones](reloads.md)
- [Rights for each holder, and revocation by name](rights.md)
- [Rollouts](rollouts.md)
- [Where a primary would get more, and when a difference is chance](room-by-trials.md)
- [Updates that destroy nothing by accident](safe-updates.md)
- [A second site: who may answer](second-site.md)
- [Logs, lasting events and viewers](seeing.md)
- [A service's life](service-life.md)
- [Leaving a machine that is slow](slow-machines.md)
- [Stand-ins: repairs that begin after two seconds](stand-ins.md)
- [Pending services, and recovery by a successor](successors.md)
- [Upgrades: write the old format until everyone reads the new](upgrades.md)
- [A warm sandbox on each backup](warm-sandbox.md)
- [Timing what clients feel](what-clients-feel.md)
- [What deletes a program's files](what-deletes-files.md)
- [What ends a program](what-ends-a-program.md)
- [Who else has a name or an address](who-else-has-it.md)

## Running a program

- [The archive](archive.md)
- [Redis's save, Java's collector, and a thousand threads](background-work.md)
- [Backups](backups.md)
- [Laying out code by a profile](code-layout.md)
- [Calls with cold caches](cold-calls.md)
- [Core dumps](core-dumps.md)
- [Crowds of threads and processes](crowds.md)
- [epoll: what is saved, and what is worked out again](epoll.md)
- [The file system](file-system.md)
- [Files at the cost of disk](files-on-disk.md)
- [Receive buffers that grow as they are read](growing-buffers.md)
- [The kernel's stacks have the protection key](guarded-stacks.md)
- [Waking only those that can go on](herds.md)
- [32-bit programs](i386.md)
- [The kernel as records](kernel-as-records.md)
- [What the kernel itself costs](kernel-cost.md)
- [The kernel in the program's address space](kernel-in-place.md)
- [Mappings for the next child](leftovers.md)
- [The memory limit, before and after a restore](limits-after-a-restore.md)
- [The segments of `modify_ldt` are the host's own](local-table.md)
- [Long calls](long-calls.md)
- [Millions of files, and thousands of connections](many-files.md)
- [Memory in parts, with a policy that only plans](memory-parts.md)
- [Standing in for an old machine](old-machines.md)
- [Running programs as their packages expect](ordinary-programs.md)
- [Pipes and sockets in a kernel that can't sleep](pipes-and-sockets.md)
- [When a second carrier pays](second-carrier.md)
- [A standby site: trust, and the takeover](standby-site.md)
- [A TCP for held output](tcp.md)
- [The trap, and what it costs](trap.md)
- [Who gets a CPU, and how a carrier waits](turns.md)
- [A whole machine](whole-machine.md)

## Sharing machines

- [Twenty-four busy services on three nodes](density.md)
- [Neighbours that dirty more than the machine can carry](fair-shares.md)
- [A gateway that falls behind](gateway-backlog.md)
- [Keeping a copy that was given up](kept-copies.md)
- [Which replicas load first](load-order.md)
- [A fleet that is only busy](overload.md)
- [Starting a fleet](quick-start.md)
- [Keeping rebuilds out of the way of epochs](rebuild-bandwidth.md)
- [Repairs at their budget](repairs-at-budget.md)
- [Copies that are saved as they arrive, and that end](saving-copies.md)
- [Voting from the log, and loading the leader first](voting-from-the-log.md)

## Testing

- [The fault campaign](campaign.md)
- [A disk in memory for each test's cluster](disks-of-their-own.md)
- [Fuzzing by coverage](fuzzing.md)
- [Guards against hangs that count progress](hang-guards.md)
- [Clients that give up, slow machines and uneven links in the lab](impatient-clients.md)
- [Checking every answer](load-generator.md)
- [The local cluster: control groups are its only record](local-cluster.md)
- [Measuring a full machine, for any version](machine-benchmark.md)
- [A mark excuses only its own bug, and tests that were wrong](narrow-excuses.md)
- [Running the tests](running-the-tests.md)
- [Test equipment in an executable of its own](second-executable.md)
- [The simulator runs the real TCP, queue, primary and `reconcile`](simulator-on-real-parts.md)
- [Fault tests that had been made lighter](strict-tests.md)
- [A checker that excuses less](stricter-checker.md)
- [Seeing three copies, and stopping a drain at each step](testing-drains.md)
- [Tests that must hit a moment](tests-that-hit-a-moment.md)
- [Testing zombies: catch the primary at the system call](zombie-tests.md)
