# Journal

Why each part is as it is. An entry opens with its problem, its choice and the result, and goes on with the options, the figures and what went wrong.
It tells of the commits that it names, and a later one may overtake it. [`docs/`](../docs) says how things are now.
Models did all of this work, including each review and independent check. "By hand" means outside the test suite, or without a tool.

Start with [the baseline](runs/baseline.md), [when to cut an epoch](decisions/epochs.md) and [replication](decisions/replication.md).

## Running a program

- [The trap, and what it costs](decisions/trap.md). Raise a signal with seccomp, and wait for the supervisor in a seccomp notification.
- [The kernel in the program's address space](decisions/kernel-in-place.md). Load a second copy of our executable into each process, run the kernel on the calling thread, and turn busy call sites into jumps.
- [Who gets a CPU, and how a carrier waits](decisions/turns.md). Woken threads go before computing ones, and a carrier watches for its summons before it sleeps.
- [Crowds of threads and processes](decisions/crowds.md). Threads that only timed out go last, brief sleepers get every other turn, and computing threads half of the time.
- [Mappings for the next child](decisions/leftovers.md). A host process keeps its mappings when its space ends, and the next space takes over those that are right for it.
- [What the kernel itself costs](decisions/kernel-cost.md). Hash the tables that need no order, and keep descriptors in blocks that a `fork` shares.
- [Calls with cold caches](decisions/cold-calls.md). Fetch together what a turn, a packet and a run of records will need.
- [Laying out code by a profile](decisions/code-layout.md). Release builds use a profile that is kept in the repository, for a sixth less CPU.
- [Waking only those that can go on](decisions/herds.md). Carry out a semaphore's sleeping operations, wake other herds one at a time, and give a busy child its host process at once.
- [When a second carrier pays](decisions/second-carrier.md). Not for brief threads, nor while carriers mostly wait for the kernel's lock.
- [The kernel as records](decisions/kernel-as-records.md). Keep state in tables that note each mutable borrow, and make a blocked call again from its start.
- [The file system](decisions/file-system.md). Keep one tree, and copy each name into it from the base when it is first used.
- [Millions of files, and thousands of connections](decisions/many-files.md). Keep inodes and names in buckets that are fetched on first touch.
- [Files at the cost of disk](decisions/files-on-disk.md). A file's pages are unchanging blocks in one page file for each replica, found through a persistent map. A checkpoint names their places.
- [Pipes and sockets in a kernel that can't sleep](decisions/pipes-and-sockets.md). Let a sleeping call keep its file, decide about blocking in one place, and collect descriptors in flight by trial deletion.
- [epoll](decisions/epoll.md). Keep an unsaved set of candidates, and save only edges that are not yet reported.
- [Standing in for an old machine](decisions/old-machines.md). Keep its name, MAC address and sysctls in the spec, and multicast within the service.
- [A whole machine](decisions/whole-machine.md). Make `/proc` and `/sys` from tables by subject, accept settings that change nothing and name them, and add handles, filters and polls.
- [32-bit programs](decisions/i386.md). Translate each call once at entry, describe each layout once, and emulate segments.
- [Backups](decisions/backups.md). Exports in shared chunks, and a restore that is fenced as a recovery is.
- [The archive](decisions/archive.md). A daemon with no vote asks a backup for the changed lines every 5 s, and deletes nothing on silence.
- [Core dumps](decisions/core-dumps.md). The kernel writes them in turns, as ordinary files of the service.
- [A TCP for held output](decisions/tcp.md). Write our own TCP, which makes segments only at the cut, saves only what it has promised, and starts timers at release.
- [Receive buffers that grow as they are read](decisions/growing-buffers.md). Start at 64 kB, so that an overload's backlog stays with the clients.
- [Running programs as their packages expect](decisions/ordinary-programs.md). Show the folders of `/var` and `/run` without their files, and add capabilities and a locked shadow file.
- [Redis's save, Java's collector, and a thousand threads](decisions/background-work.md). Give a saving child a counted share of the supervisor, and another core.
- [Long calls](decisions/long-calls.md). A call counts its work, pauses after 256 kB's worth, and is made again from its saved progress, as a blocked call is.
- [The memory limit, before and after a restore](decisions/limits-after-a-restore.md). Our own shortages are cured or become the machine's fault; objects are counted from the tables' contents; a restore forgives what a copy adds.
- [Memory in parts, with a policy that only plans](decisions/memory-parts.md). Plans drawn from a seed must all be right, and each predictor's gain is measured.
- [The segments of `modify_ldt` are the host's own](decisions/local-table.md). The stand-ins and the instruction decoder are gone.
- [The kernel's stacks have the protection key](decisions/guarded-stacks.md), where a probe shows that signals still arrive.

## Epochs

- [The baseline](runs/baseline.md). Mark the first version that worked, which is Remus as published: whole pages, every 25 ms.
- [When to cut an epoch, and who gets the supervisor](decisions/epochs.md). Cut as soon as output waits, and remove what then saturated the supervisor.
- [How often to cut](decisions/pacing.md). Keep epochs 800 µs apart, if output came while one was in flight.
- [One budget, and work paid for by the batch](decisions/budget.md). One crate, `budget`, plans when a primary takes input, cuts and waits. Epochs are three times as far apart as one costs, and input waits as long.
- [The program maps the image, and faults tell us what it writes](decisions/shared-mapping.md). Map the image shared and write-protected, and trap each first write.
- [Finding writes](decisions/drafts.md). Let the host mark written pages in a private mapping, and scan only around the addresses in a log of faults.
- [Live pages, with the image as their twin](decisions/live-pages.md). The program maps a cache of the image, a cut compares the pages that faulted, and a large heap is warmed in bulk.
- [Spending idle cores on latency](decisions/idle-cores.md). The emptier a machine, the shorter its epochs; and what else was tried for the full one.
- [Letting a starting program's rewrites merge](decisions/cold-compilers.md). A JVM starts up to a third sooner, and why twice its native time is out of reach.
- [Dropping cold copies](decisions/cold-copies.md). After a fill, and when memory is short: 3.35 times the heap for 4.25.
- [One mapping for a heap, protected where it is touched](decisions/wide-mappings.md). A thousand processes are back within a second, and a witness shows the pages that the host has reclaimed.
- [Processes that hand over to each other](decisions/relays.md). A forking server's brief turns share one CPU, on the supervisor's core.
- [Starting a thousand processes](decisions/many-processes.md). Make room for descriptors beforehand, put the kernel's heap in huge pages, and start a crowd on one core.
- [A home core for each primary](decisions/home-core.md). On a busy machine a primary and its program keep to one core, which a lock makes theirs.
- [Rounds](decisions/rounds.md). Take the input, let the program finish, and cut, as often as the idle cores allow. It traces where a request waits.
- [A core for each round](decisions/claims-on-cores.md). What sixteen services on eight cores wait for, and why claiming a home for one round at a time was dropped.
- [Booking the disk ahead](decisions/disk-turns.md). Why heavy writers had far more than their quarter of it, and why a rule that mended that is out again.
- [A period that follows the room that there is](decisions/room-for-rounds.md). It halves with each sixth of the cores that is idle. What a period buys for 2 to 16 services, and why a round is no cheaper.
- [What a round's fixed cost is made of](decisions/cold-rounds.md). The profile behind the missed half core. Fetching code ahead and other scheduling gained too little.
- [The last milliseconds of a full machine's p99](decisions/tail-of-a-full-machine.md). Huge pages on a new machine, and not the large service. Whole runs show no gain.
- [A promoted program's first requests](decisions/cold-start.md). Map a heap in runs of up to 32 MB.
- [Private pages over the image](decisions/private-pages.md). Map the image privately, keep the host's copies of written pages, and compare them on several cores.
- [Programs that write many pages](decisions/many-pages.md). Compare, encode and patch each page in one pass, on several cores. Comparing ahead of the cut gained nothing.
- [The cut](decisions/cut-in-place.md). Hot memory is compared where it lies, a program that is behind is cut less often, and busy links get threads.
- [Tomcat, and two servers that nothing was tuned for](runs/stock-servers.md). Tomcat is slow to warm up, and PostgreSQL pays a cut's price for each process.
- [Cheaper cuts](decisions/cheaper-cuts.md). Each page is read once, and crowds of them are protected by two scans. Fills got hardly quicker.
- [Patching late](decisions/patching-late.md). The pause only compares and encodes, and the program no longer waits while its epoch is sent.
- [How long the log may grow](decisions/log-length.md). A large image is checkpointed sooner, and a heavy writer's later.
- [The replicas' allocator](decisions/allocator.md). `mimalloc`, with huge pages only while a replica serves many requests.
- [The image](decisions/image-shared-frames.md). Use one mechanism for all four: pages with reference counts, in tables that are shared too.
- [Finding a record without a search](decisions/finding-records.md). One array, with short values in place, and a table of hints before the tree.
- [The disk log](decisions/disk-log.md). Write past the page cache, into segments that were filled beforehand and are reused.
- [What reaches the disk](decisions/disk-bytes.md). Every byte accounted for; a parity in the place of a double; the room that files take; stalls in the queue of the disk.
- [How fast to write a checkpoint](decisions/checkpoint-pace.md). Eight times as fast as the log grows, and not at all for an image that is only growing.
- [Checkpoints of what changed](decisions/incremental-checkpoints.md). Each page knows which of its lines have changed, and a checkpoint adds those to a chain of files.
- [The lines that changed since any moment](decisions/changed-lines.md). A page remembers its last three changes, and every export has only those lines.
- [Applying epochs in batches](decisions/batched-apply.md). Five times a second, just after an acknowledgement, with records fetched ahead.
- [One log for each replica, not one for the node](decisions/one-log-each.md). Keep a log for each replica, and have [the budget](decisions/budget.md) make epochs rarer where flushes are dear.
- [From the cut to the client](decisions/commit-path.md). Send each epoch at once to one backup and in batches to the other, and let backups flush without a second thread.
- [The bytes in an epoch](decisions/epoch-bytes.md). Compress each epoch alone, with LZ4.
- [Comparing the copies while the service runs](decisions/scrub.md). Two comparisons ride on the cuts: live state against the primary's image, and checksums of that image against each backup's. A difference is shipped again.
- [The default durability](decisions/default-durability.md). Keep `disk` as the default, at about 0.3 ms for each answer.

## Failover

- [One signed record, and one merge](decisions/one-record.md). A record names what it replaces, and a step waits for the digest of the very record.
- [Replication](decisions/replication.md). Treat each restarted replica as a stranger with no vote, and change members through joint rosters.
- [The fence, and gateways that can't reach the primary](decisions/fence.md). Each append and vote says how long leases may still run, so a new primary outwaits them without knowing the gateways.
- [Noticing that a replica has failed](decisions/failure-detection.md). Send heartbeats between daemons that share a service, fast only for primaries, and count silence in the observer's own ticks.
- [One detector, and slow is not dead](decisions/one-detector.md). Ask the host whether a late process is working, and never depose one that is.
- [Heartbeats that echo each other](decisions/echoes.md). Time round trips by one clock, and suspect a node that hears nothing.
- [Failovers that had no cause](decisions/needless-failovers.md). A gateway's start held a core inside Linux for 200 ms. Its device now has no queueing discipline.
- [Keeping a vote through a restart](decisions/keeping-the-vote.md). A marker in memory vouches for the disk; a full disk or a failed sandbox ends no replica.
- [Fewer syncs in a row after a restart](decisions/syncs-in-a-row.md). Six became four, and the simulator counts them.
- [Witnesses are the gateways that a group uses](decisions/witnesses-in-use.md). Dropping a silent one, and the simpler rule that the model refuted.
- [A lease ends when its holder shows the new term](decisions/leases-that-end-early.md). Appends and votes name the holders.
- [A model of records, founding and recovery](decisions/model-of-authority.md). What it found, and why a restored etcd can let a forgotten gateway vouch.
- [Changed and deleted tests](runs/changed-tests.md). An independent check by a model of whether each is as strict as before.
- [Deleting timelines and trials](decisions/no-timelines.md). The migration, control in the simulator, and the tests that were replaced.
- [Two stalls over 3 s](runs/two-stalls.md). Keep the log for a late backup, and let old leases run out while the image loads.
- [Stalls in copies and restarts](runs/restart-and-copy-stalls.md). Open the window for a slow disk, copy to a far backup over its link, resume a copy, and load past the page cache.
- [How long a failover stalls](decisions/failover-stall.md). Measure each fault at each size of heap, and delete a drained replica's files in small steps.
- [Backups that lag, and links that crawl](decisions/lagging-backups.md). Save a copy as an increment, get a late link going again, and have replicas write checkpoints in turn.
- [A client's own timer](decisions/client-timers.md). After an outage, send first the ACK that covers everything. Don't hurry a client by ICMP, which can show it an error.
- [A client's old bytes](decisions/old-bytes.md). Let them age except in a hold, ask the client about stale ones, and put the replay first.
- [Replica links that reorder or lose packets](decisions/reordering.md). Also send epochs as datagrams while a link is late and reorders.
- [Transport](decisions/transport.md). Use mutual TLS between replicas, and Noise over UDP to gateways and for heartbeats.
- [One transport between replicas](decisions/quic.md). `quinn-proto`, with our own congestion window and timers. TLS over TCP is left to introduce two processes, and to carry whole copies.
- [What a commit costs, small or large](decisions/cost-of-a-commit.md). A small one is two flushes and their wake-ups. Large epochs make fewer passes over cold memory.
- [QUIC packets of 16 kB](decisions/large-packets.md). A link cuts them into datagrams itself, and goes back to small ones on a path that loses them.
- [Clients on two machines with one address](decisions/one-address.md). Route output by who has seen the connection, and not by the client's address.
- [Declared realms](decisions/realms.md). Gateways say where an address means one machine, and the primary enforces `--connect-to` with the writers in its image.
- [What resets a connection](decisions/what-resets-a-connection.md). Every such place, its evidence, and what an outage does to it.
- [The gateway's own work](decisions/gateways-own-work.md). Keep the replay buffer in a ring. One buffer for a train, and fewer sends, gain nothing.
- [What one client can make us keep](decisions/floods.md). SYN cookies that are good only once, early segments counted at their real size, and a replay list with no scans.
- [One handshake for each node and gateway](decisions/tickets.md). Only daemons shake hands, and each replica gets keys derived from that.
- [When a gateway is healthy](decisions/gateway-health.md). While it seeks a primary it probes a few nodes, and is unhealthy if none answers.
- [Routes that follow the gateways](decisions/routing.md). Gateways state a rank and never withdraw while they forward; routers take the best, by BGP or without.
- [Small MTUs, and BFD's ports](decisions/small-mtu.md). A datagram that doesn't fit travels as two halves. A rule makes BFD's port lawful, and a gateway without BFD ranks lower.
- [AF_XDP on the clients' side](decisions/af-xdp.md). A shortcut for known clients, used only where Linux would do no more than forward.
- [How long packets gather in a gateway](decisions/gathering.md). For an eighth of the service's own time to answer. Sharing messages gains little.
- [Blocks of addresses, and further networks](decisions/blocks.md). A hash orders the gateways for each block, and a further address is routed by its record.
- [What a packet costs a gateway](decisions/trains.md). Threads, trains of datagrams and turns by the clock; most of the cost is the one write for each answer.
- [How much of a gateway's work can be avoided](decisions/gateway-floor.md). Little: each design was bounded by skipping its work outright, and none was worth its price.
- [One queue and one horizon for a primary's input](decisions/horizon.md). Bytes are stale if input that may be newer has gone in.
- [One primary, for the product and the simulator](decisions/one-primary.md). A state machine with no I/O, one enum for the program's life, and one table of timers.
- [A realm is required](decisions/required-realms.md). The guesses about twins go, and one client is no longer taken for two.
- [A record of an absence](decisions/record-of-an-absence.md). Disks that show one wait for the witnesses.

## Sharing machines

- [Neighbours that dirty more than the machine can carry](decisions/fair-shares.md). Bound what is in flight by time, take turns on the link, and make heavy services give way on cores and disk.
- [Twenty-four busy services on three nodes](decisions/density.md). Longer epochs, pinning and short time slices were tried, and none was kept.
- [Keeping rebuilds out of the way of epochs](decisions/rebuild-bandwidth.md). Copies book one budget for each node, and slow down while cores are short.
- [Which replicas load first](decisions/load-order.md). After a reboot, those whose services go on without them leave the disk to those that clients wait for.
- [Voting from the log](decisions/voting-from-the-log.md). A large image loads beside the running replica, the best log's first, and only a loaded replica leads.
- [Repairs at their budget](decisions/repairs-at-budget.md). Disk steps that grow with the backlog, the less busy source, and the link where packets are reordered.
- [Keeping a copy that was given up](decisions/kept-copies.md). For an hour, and only as a source of pages.
- [Starting a fleet](decisions/quick-start.md). Large fills gave way to services that had no clients.
- [Copies that are saved as they arrive, and that end](decisions/saving-copies.md). A copy is the first file of a new chain, and a program that would outrun it is slowed.
- [Forty machines, and a rack lost](runs/forty-machines.md). A queue of a machine's own making is no slow link, and primaries are evened out at once.
- [A gateway that falls behind](decisions/gateway-backlog.md). Copies of what it has queued keep it behind. One mend was built, and taken out again.
- [300 nodes and 2,400 services](runs/scale.md). Cut what an idle replica costs in memory, disk and wake-ups.
- [A fleet that is only busy](decisions/overload.md). Run heartbeats in real time, and lengthen every patience under overload.

## Operating, and security

- [Timing what clients feel](decisions/what-clients-feel.md). The primary times a sample of requests by stage, and divides each wait among its causes.
- [The control plane](decisions/control-plane.md). Guard every change with one key in etcd, let the controller only state wishes, and never delete because a record is missing.
- [Health](decisions/health.md). The kernel checks the program from inside, with no epoch, and its sockets show a hang with no setting.
- [Rollouts](decisions/rollouts.md). The command does the watching, and undoes only what no client can miss.
- [What ends a program](decisions/what-ends-a-program.md). Each place, the evidence that it acts on, and how it behaved in interruptions and outages.
- [A warm sandbox on each backup](decisions/warm-sandbox.md). Make and map the host processes beforehand, and check each mapping at the promotion.
- [Noticing a crash in 50 ms](decisions/pulses.md). Pulses between the heartbeats of busy primaries, which count only when epochs stop too.
- [Leaving a machine that is slow](decisions/slow-machines.md). Backups compare machines, and try their cores.
- [Moving by what clients feel](decisions/moving-by-waits.md). The trials go: a primary hands over to a backup that has room, and welcomes it.
- [Balance leaves alone what clients' waits have arranged](decisions/balance-after-flights.md). A node at ease hands nothing over for mere counts, for an hour after a flight.
- [Where a primary would get more, and when a difference is chance](decisions/room-by-trials.md). Trials for machines with no idle time, a margin for random stops, and machines that tell of their own pauses.
- [Where a failover's time goes on a full machine](runs/stall-timelines.md). Give the busiest connection more turns, and keep pulses on.
- [A quicker crash](decisions/a-quicker-crash.md). A steady machine is late after 25 ms, and a link forgets the round trip that a pause has spoiled. The backlog is what is left.
- [What is left of a failover's stall](runs/stalls-at-peak.md). Neither an earlier opening of the backups' link nor giving the backlog oldest first was kept.
- [A drain hands over first, and a reboot keeps its seats](decisions/hand-over-first.md). Hand primaries to their backups one at a time, copy afterwards, and for `maintain` copy nothing.
- [Five replicas](decisions/five-replicas.md). The number is in the spec, and a group changes by one seat at a time.
- [Eight machines at the reference load](runs/eight-machines.md). A drain and a lost rack over a real network.
- [Three hundred machines](runs/three-hundred-machines.md). The whole count of nodes and services, at a low rate.
- [Copysets, one wave of repairs, and a bounded pass](decisions/copysets.md). Keep a node to 16 partners, ration repairs by their receivers, and bound the controller's searches.
- [Stand-ins](decisions/stand-ins.md). Replace a silent replica after two seconds, and give it its seat back if it returns.
- [A thousand mock nodes](runs/thousand-nodes.md). Share listings at the front, compress reports, and do the work that grows with the fleet less often.
- [A thousand real nodes](runs/thousand-real-nodes.md). With 10,000 small services, through a lost rack and a drain.
- [Twelve machines, against release 0.3](runs/twelve-machines.md). Moves and rounds on uneven hosts.
- [A rack of five at peak](runs/rack-at-peak.md). Whether its loss sets off a cascade.
- [Pending services, and recovery by a successor](decisions/successors.md). Run nothing until there are copies, and recover under a new id once a fence has saved the suspension.
- [Watching a fleet without writing to etcd](decisions/observation.md). Keep counters on the nodes, ask for them only while someone looks, and find events by comparing two looks.
- [Logs, lasting events and viewers](decisions/seeing.md). Every replica writes to its journal, the controller stores events in etcd, and a viewer gets a list of calls.
- [Upgrades](decisions/upgrades.md). Go on writing the old format until every node reads the new, and let each connection speak its older end's version.
- [A service's life](decisions/service-life.md). Operators' actions are data that the kernel remembers, and changes are an intent that each primary works towards.
- [Updates that destroy nothing by accident](decisions/safe-updates.md). Rehearse each on a copy of the kernel, and change only code freely where the program has written.
- [Which process is the program](decisions/main-process.md). Tell the main process and then each other once, and take the crash of a daemon that listens for the program's.
- [Rights for each holder, and revocation by name](decisions/rights.md). Make each node and gateway a user of its own in etcd, and revoke by name.
- [The replica's jail](decisions/jail.md). Have each replica confine itself before it hears anyone, with a key and base files for its one service.
- [What deletes a program's files](decisions/what-deletes-files.md). Every place that deletes, replaces or hides one, its evidence, and how it fared under faults.
- [One tree for each service](decisions/one-tree.md). Copy a machine's system files once, name them in a manifest, and give a replica that only when its node has them all.
- [Where a service may connect to](decisions/egress.md). Gateways judge each SYN and datagram by `--connect-to`, with no table of connections, and refuse with ICMP.
- [Switches that are off by default](decisions/defaults.md). A default loses nothing, and needs nothing that only the operator knows.
- [Trying it as a newcomer](runs/first-use.md). Follow the README and the operator's guide on fresh machines, word for word.
- [The package, under systemd](runs/packaged.md). Run the guide's commands as they are written, under both versions of cgroups.
- [A machine moves in as it is](decisions/moving-in.md). Its root, its stop script, and a staged record that an old daemon can't read.
- [New files with no restart, and freeing the old ones](decisions/reloads.md). A reload is an update, and a blob goes only behind a checkpoint.
- [The operator names what a release owns](decisions/named-releases.md). Once a file is written, only named paths change.
- [A job says that it is one](decisions/declared-jobs.md). Any other exit fails a canary, and a lost verdict is made anew.
- [Numbered releases](decisions/numbered-releases.md). Release 0.N has state version N, and old formats stand in `compat/`.

## Testing and measuring

- [Where the time goes on a full machine](runs/where-the-time-goes.md). It is at about 1.8 times a bare model's p99 and CPU, and the rebuilt primary changed neither measurably. At ea8ac5b the nodes write half as much as in 0.3, for about 5% less CPU.
- [Figures of earlier builds](runs/earlier-figures.md). The benchmarks up to the first release.
- [What the fixes since e60a440 cost](runs/cost-of-the-fixes.md). A service takes 8% more CPU.
- [Checks of earlier builds](runs/earlier-checks.md). Each promise's verdict from outside, and every run up to a5222ff.
- [Checking every answer](decisions/load-generator.md). Use each key on one connection, so that every request has exactly one right answer.
- [The local cluster](decisions/local-cluster.md). Give each machine a control group and a nameless network namespace, and keep no other record.
- [Test equipment in an executable of its own](decisions/second-executable.md). Move benchmarks, campaigns and local clusters to `understudy-lab`, to which `understudy` hands over.
- [Measuring a full machine, for any version](decisions/machine-benchmark.md). Measure eight services under bursts, with a server that makes many calls, through the public commands alone.
- [The fault campaign](decisions/campaign.md). Record faults, packets and each replica's own trace first, and judge the record afterwards.
- [Fuzzing by coverage](decisions/fuzzing.md). Let libFuzzer drive ordinary tests, which otherwise replay its corpus.
- [A checker that excuses less](decisions/stricter-checker.md). Judge each request's wait, and work out from the faults alone who should still have a vote.
- [Fault tests that had been made lighter](decisions/strict-tests.md). Mend the placement bug, restore every load, and have an independent check go over the five.
- [Seeing three copies, and stopping a drain at each step](decisions/testing-drains.md). Count copies from the replicas' own traces, and stop a drain at each step with ordinary faults.
- [A disk in memory for each test's cluster](decisions/disks-of-their-own.md). ext4 over FUSE, no quicker than the real disk was under the suite, with its tail.
- [Running the tests](decisions/running-the-tests.md). A process and cores for each cluster test, the longest first, and the evidence at the end.
- [A mark excuses only its own bug, and tests that were wrong](decisions/narrow-excuses.md). A stall must begin in the fault, end soon after it, and show its cause.
- [Guards against hangs that count progress](decisions/hang-guards.md). Leave out waits for a core, start afresh at each step, and cap the CPU time.
- [Testing zombies](decisions/zombie-tests.md). Trace a primary until it enters the call that sends answers, and pause it there.
- [The stalls that the first release was known to have](runs/stalls-seen.md). They were listed as limits of the promise, and are bugs.
- [Packets outside their stream](runs/port-reuse-in-a-check.md). They were late repeats of an earlier connection on the same port.
- [What the redesigns had left unused](runs/unused-code.md). Little, by the compiler's account. Also how users' files are read.
- [Long runs of the campaign, the simulator and the soak](runs/long-runs.md). Each run with its commit, and a simulator that takes half the CPU.
- [The cluster tests on two cores](runs/two-cores.md). Mend a starved lock. Shrinking the tests' load with the cores was a mistake, and was undone.
- [Did the eased tests hide faults?](runs/eased-tests.md). An independent verdict on each test that was made to check less.
- [Each kind of link with each kind of fault](runs/links-and-faults.md). One-way cuts, lost large packets and heavy loss.
- [Independent checks of lost racks, clients and upgrades](runs/checks-of-racks-and-upgrades.md). What held, and the leads.
- [On separate virtual machines](runs/separate-machines.md). Run the faults on three servers and a client, under the reference load.
- [Clients that give up, slow machines and uneven links](decisions/impatient-clients.md). What an answer must be once requests are given up.
- [The simulator runs the real TCP, queue, primary and reconcile](decisions/simulator-on-real-parts.md).
- [Tests that must hit a moment](decisions/tests-that-hit-a-moment.md). They wait for an event in a trace, or stop a process at a named point.
- [The checks of the fixes for known losses](runs/checks-of-0.4-losses.md). What each found, and what the horizon costs in last requests.
- [An independent check of kept copies and repairs](runs/checks-of-kept-copies.md). No wrong byte, and base files that outlast their copy.
- [An independent check of wide mappings](runs/checks-of-wide-mappings.md). No lost write or foreign byte, and why prefork workers carry out aborted writes late.
- [An independent check of the parity, voting from the log, and changed lines](runs/checks-of-0.4-disks.md). Two damaged blocks in a last batch can lose answers, as in 0.3; all else held.
- [An independent check of cold copies, merged starts and the whole machine](runs/checks-of-cold-copies-and-the-machine.md). No lost write; filters see clock readings that Linux hides from them.
- [An independent check of timestamps and the last fixes of losses](runs/checks-of-timestamps.md). A held echo slowed clients, and three adjacent blocks lose what 0.3 kept.
- [An independent check of moving in, reloads and freeing](runs/checks-of-moving-in.md). No file or signal was lost, and a tar that was cut off passed as whole.

## Bugs, each with its cause and its test

- [Failures found in the sandbox](bugs/failures-sandbox.md). Keep more host processes, and give a new one a longer first turn.
- [Failures found in TCP](bugs/failures-tcp.md). A second FIN, an early resend, and a reset after an orderly close.
- [Failures found in the node](bugs/failures-node.md). Bound the share of time in cuts, commit before copying, and count waiting threads as still.
- [Failures found in the control plane](bugs/failures-control.md). Found a group only after its placement is known, look twice before reporting, and wait for ports.
- [Failures in drains and at the ports](bugs/failures-fleet.md). Try successors in turn, let backups pass on the controller's wishes, and move replicas only to the emptiest nodes.
- [Failures that the simulator found](bugs/failures-replication.md). Stalls and one split group, in rare orders of events.
- [Failures that the campaign found](bugs/failures-campaign.md). Resets and long stalls under random faults, each traced to its cause.
- [Failures found by the failover tests](bugs/failures-failover.md). Copy large system files on another thread, before the call that opens them returns.
- [What the tests of power cuts and disks found](bugs/failures-durability.md). What bugs put in by hand showed of the tests, and what reading found beside them.
- [What real programs found](bugs/failures-programs.md). Run Go, Redis's own suite and Debian's servers, and mend what they meet.
- [What other projects' tests found in the new sandbox](bugs/failures-conformance.md). An `epoll_wait` that reported too little, and a fault that only a release build repeated.
- [Failures found by reading](bugs/failures-review.md). State that was missing from an epoch, and a machine's faults that passed for the program's.
- [What an independent check of the second design found](bugs/failures-second-design.md). Three checks: the long stalls, mended and not, and answers lost to a rolled-back disk.
- [An independent check of the third design](runs/checks-of-the-third-design.md). The known losses, and attacks on each change to the protocol and to write tracking.
- [An independent check of the faster paths](runs/checks-of-the-faster-paths.md). Two narrow wrong answers and a hang, the promises under fresh seeds, and how the checker can report a forgotten write in a sound history.
- [An independent check of quick failovers, backups and rollouts](runs/checks-of-backups-and-rollouts.md). No loss or wrong answer; a restore that held its service for minutes, and a core that held a worker for seconds.
- [An independent check before the release](runs/checks-before-the-release.md). A hung canary that passed after a failover, a restore beside an old etcd, and the promises on the final code.
- [An independent check of moving by waits](runs/check-of-moves.md). No loss; a primary that went back and forth beside a node in maintenance, and an outage that `why` made up.
- [An independent check of the archive](runs/check-archive.md). A clock that jumped deleted a history; what held; and the filter of a small path.

## Single bugs

Each says how it showed, its cause, its fix, its test and what it cost. One that names no finder is from before the independent checks began, and came from the review of 803c1e8 or from the work on its bugs. See also [what they cost together](runs/cost-of-the-fixes.md).

### Still open

Many of these are mended in part, and a title tells of what first showed. The [known issues](../docs/reference/known-issues.md) say what is left.

- [A frozen gateway read a newer write before an aborted one that lay in another of its queues](bugs/queues-of-one-gateway.md), and the rest of that independent check.
- [A fault of a node lost last requests that nothing conflicted with](bugs/lost-last-requests.md).
- [The last open losses](bugs/last-open-losses.md). Three misorders, three lost last requests, two damaged blocks, and two clocks that jump.
- [One slow member keeps a new service from starting](bugs/slow-member-delays-a-start.md).
- [A starved primary stays while its backups' cores are never idle](bugs/starved-primary-stays.md).
- [Beside slow disks, no election ever ended](bugs/endless-election.md).
- [A primary without a majority used up its packets' tries](bugs/tries-spent-without-a-lease.md).
- [A service's own calls went for ever to a gateway that had lost its link](bugs/calls-through-a-withdrawn-gateway.md).
- [A client couldn't use a port again for a minute](bugs/no-timestamps.md). TCP timestamps that never change.
- [A recovery or import never ended if its copies took a minute, or one disk failed](bugs/founding-starts-over.md).
- [A primary whose disk hung stayed `protected`](bugs/hung-disk.md).
- [After failures on every machine, clients wait for the next try](bugs/long-back-off.md).
- [A timer that was set just after the last epoch started over at a move](bugs/timer-starts-over.md).
- [After a drain in a crowd, clients that waited to be greeted hung for good](bugs/crowd-is-never-greeted.md).
- [After `rm`, a client that had yet to read its answer waited for good](bugs/reader-outlasts-removal.md).
- [Without etcd and one node, quiet services' calls failed or stalled](bugs/quiet-chain.md).
- [A failover beside a far backup that is copying takes over 3 s](bugs/far-backup-that-copies.md).
- [After a power cut, a busy service needs over 3 s for what has piled up](bugs/backlog-after-outage.md).
- [A little loss on a long path stalls a busy service](bugs/long-lossy-path.md).
- [A path that reorders and also loses, or delays a few packets by far, stalls a busy service](bugs/stragglers.md).
- [A slow disk beside a lost copy stalled Redis for 14 s](bugs/slow-disk-window.md).
- [Forked workers fell behind if their memory was sparse, or differed all over](bugs/workers-outgrow-their-copies.md).
- [Writes all over a sparse mapped file take seconds, every time](bugs/too-many-windows.md).
- [A failover stalled many workers that share a large heap](bugs/workers-map-a-shared-heap.md).
- [A large mapped file comes back one page at a time](bugs/cold-mapped-file.md).
- [A thousand connections stall a forking server](bugs/forking-flood.md).
- [A connection that a saving child holds ends late](bugs/close-behind-a-child.md).
- [Stalls of over 3 s with no known cause](bugs/unexplained-stalls.md).
- [A Java server that has just started falls behind](bugs/young-java.md).
- [Drains of a full cluster stall when the host takes its cores away](bugs/drain-without-cores.md).
- [A test of drains waited for a balance that is not promised](bugs/uneven-after-a-stumble.md).
- [New clients once waited 60 s for a service that was protected](bugs/late-second-load.md).
- [After an outage, a connection that has just moved gigabytes waits for its own timer](bugs/replay-after-gigabytes.md).
- [A `cp` of very many files holds up clients](bugs/copy-of-many-files.md).
- [Clients wait for a primary that has no core, or works without end](bugs/busy-replica-is-kept.md).
- [A few simulated storms end in a wait, or in a recovery that is given up](bugs/rare-holds.md).
- [Copies for slow gateways bred further copies](bugs/storm-of-copies.md).

### Mended as far as they can be

What is left of each is a limit in the [fault model](../docs/reference/fault-model.md#waits-that-nothing-can-end) or the [threat model](../docs/reference/threat-model.md#signed-records).

- [One client's fatal input holds the service for all](bugs/fatal-input.md).
- [A gateway's stolen key could hold any service](bugs/false-witness.md).
- [After seconds with no gateway, a client waits about as long again](bugs/client-back-off.md).
- [After a series of outages, a client with BBR limits itself](bugs/client-limits-itself.md).
- [Commands believed a node that had left a service, where nothing later was known](bugs/former-nodes-word.md).
- [Two frozen gateways lose a last request before a reset](bugs/two-frozen-gateways.md).
- [A stray write to our kernel can be committed](bugs/stray-write.md).

### Replication, and going on after a loss

- [Distant backups could not depose a primary that was suspected, and still talked](bugs/talking-primary-is-kept.md).
- [A backup whose copies always failed was never replaced](bugs/failing-copies-keep-seat.md).
- [A link between replicas kept sending packets that its path had stopped taking](bugs/silent-link-keeps-large-packets.md).
- [A busy service fell behind without end on a path that reorders](bugs/reordered-packets-are-dropped.md).
- [One lost rack held a service that was growing or shrinking](bugs/four-voters.md).
- [`--cpus` slowed the loading and copying of an image](bugs/cpu-limit-slows-loading.md).
- [Five replicas were paced as if two were a majority](bugs/majority-of-two.md).
- [SIGTERM to two nodes cost a service in memory its connections](bugs/stopped-together.md).
- [A recovery replaced a majority that had only paused](bugs/recovery-beside-a-pause.md).
- [A stopped node left while its successor needed it, since a vote waited behind a backlog](bugs/vote-behind-a-backlog.md).
- [Two old disks passed for sound once they had been fed](bugs/old-disks-that-were-fed.md)
- [Three old disks did not believe a gateway that spoke of a group with another secret](bugs/seal-of-another-group.md).
- [One rolled-back disk and two drains lost confirmed saves](bugs/one-old-disk-and-drains.md).
- [An old disk beside an empty or old one forked the history, though there was proof](bugs/two-bad-disks.md).
- [A backup acknowledged a history that contradicted what it had committed](bugs/unnoticed-fork.md).
- [An order to recover that had failed struck later, and overwrote better copies](bugs/stale-order-to-recover.md).
- [A service that had lost two machines for good could never be recovered](bugs/recover-from-one-copy.md).
- [`--trust-disks` on an old disk, and `recover` beside a living majority, went ahead though a gateway knew better](bugs/orders-that-a-gateway-contradicts.md).
- [Two replicas rallied against each other after a power cut](bugs/two-rallies.md).
- [A rally waited for a pledge that could never come](bugs/crossed-rallies.md).
- [A new service can not lose a disk in its first moments](bugs/vacant-seat-at-the-start.md).
- [A power cut held a service whose one old disk had caught up beyond the others](bugs/old-disk-ahead-of-the-others.md).
- [Two sound voters could not fail over without etcd](bugs/missed-move.md).
- [With one machine dead, a second's reboot waited for an operator](bugs/reboot-beside-a-dead-machine.md).
- [An export could show a history that the service had given up, or would](bugs/export-of-another-history.md).
- [Four gaps in what gateways and copies make of an old disk](bugs/gaps-in-the-witness.md).
- [A new leader whose image lagged behind its log held the service, or spun](bugs/leader-with-a-lagging-image.md).
- [A recovery went ahead beside a living majority that a gateway still heard from](bugs/recovery-beside-a-majority.md).
- [`recover` refused the only copy that was left, as not whole](bugs/spoiled-last-copy.md).
- [One full disk held a service after a power cut](bugs/full-disk-in-a-rally.md).
- [A forgotten gateway could vouch for an old disk](bugs/forgotten-gateway-vouches.md).
- [A failover waited twice for a voter's busy disk](bugs/late-vote.md).
- [Storing a large base file held up commits for seconds](bugs/large-base-file-floods-the-disk.md).
- [A node's old list of gateways lost answers, and held a failover](bugs/old-list-of-gateways.md).
- [A gateway that missed a rally of two old disks accepted a history that had outgrown its record](bugs/outgrown-record.md).
- [Two old disks could forget a result that reached no gateway](bugs/result-without-a-witness.md).
- [A gateway that had lost its member of etcd vouched late, and the campaign excused it](bugs/vouching-waits-for-one-member.md).
- [A primary that heard slowly was elected again, twice over](bugs/slow-primary-elected-again.md).
- [A recovery went ahead beside a majority that the gateways heard](bugs/asker-evicts-the-primary.md).
- [A recovery went ahead before the gateways could have heard from a majority](bugs/recovery-too-soon.md).
- [A replica that began before its volume was mounted disowned that volume](bugs/empty-replica-disowns-its-disk.md).
- [The only machine that could run the program never got its vote back](bugs/no-seat-from-a-failing-leader.md).
- [A restarted backup with a slow disk never caught up](bugs/image-never-stored.md).
- [A recovery that had come to nothing wiped out the service later](bugs/recovery-that-strikes-later.md).
- [Clients wait for a primary whose large packets are lost](bugs/primary-loses-large-packets.md).
- [A full machine fell silent, since its heartbeats waited for the heap's lock](bugs/heartbeats-wait-for-the-heap.md).
- [After a rally had come to nothing, the next was two seconds late](bugs/slow-second-rally.md).

### Disks and files

- [Three seconds of read errors cost replicas their memory and stores](bugs/passing-read-errors.md).
- [A node fetched one shared file twice](bugs/file-fetched-twice.md).
- [On a saturated disk, a replica's folder had no bound](bugs/folder-without-bound.md).
- [One unreadable sector held clients for over 3 s after a power cut](bugs/unreadable-sector-stall.md).
- [Sound replicas could not load their own logs](bugs/long-replay.md).
- [Damage to a log's last batch passed for a torn write](bugs/last-batch.md).
- [A damaged base file was served, replicated and exported](bugs/damaged-base-file.md).
- [One unreadable sector held a service after a power cut](bugs/unreadable-sector.md).
- [A primary whose disk was really full could not be drained, replaced or stopped](bugs/really-full-disk.md).
- [`read` into a mapping passed `--disk` and the file's end](bugs/calls-into-mappings.md).
- [Copies out of a service could kill its primary, or fill its node's disk](bugs/copies-out.md).
- [Many base files stalled clients, and rebuilds were given up](bugs/many-base-files.md).
- [A lost base file made a copy out or an export older than it said](bugs/copy-out-past-a-lost-base-file.md).
- [Damaged data that could not be deleted was in the way for good](bugs/undeletable-damage.md).
- [`cp` and `export` had the daemon parse a replica's files](bugs/copy-out-reads-damaged-files.md).
- [Damage to a log's last batch passed for a torn write if the next write was torn too](bugs/damage-beside-a-torn-write.md).
- [Several exports of a holding service could kill its best copy](bugs/exports-at-once.md).
- [After a power cut, a service with many base files waited for each in turn](bugs/reboot-with-many-base-files.md).
- [Under `sandbox --restore-every 20ms`, Python hardly got anywhere](bugs/restores-copy-base-files.md).
- [`cp` out of a file in `/dev/shm` could give bytes from after its instant](bugs/copy-out-of-moving-pages.md).
- [A copy with a damaged page of a file could keep `recover` from working](bugs/salvage-with-a-damaged-page.md).
- [`recover` passed over the newest copy for want of a base file](bugs/salvage-without-a-base-file.md).
- [A flipped bit in a file system's own records was never repaired](bugs/damaged-file-system.md).
- [`recover --accept-loss` passed over a copy that it could not read, and deleted it](bugs/unread-copy-taken-for-none.md).
- [Salvage gave up beside a sound checkpoint](bugs/salvage-gives-up.md).
- [Mending a folder on a full disk stranded a sound store](bugs/mending-strands-a-store.md).
- [A service of 45 MB needed 2.6 GB on a new replica](bugs/moved-pages-multiply.md).
- [Other errors were taken for "there is none"](bugs/errors-taken-for-nothing.md).
- [A power cut in an import left the service's memory in a file](bugs/import-leaves-its-spool.md).
- [A node with no free block could not start after a reboot](bugs/no-start-on-a-full-disk.md).
- [A node went on saving beneath a volume that was mounted late](bugs/volume-mounted-late.md).
- [A log that waited for a lost base file never got on](bugs/log-waits-for-a-lost-base-file.md).
- [One bad disk held a service whose program had just opened a system file](bugs/unfetched-base-file.md).
- [A new service's backups were elected before they had its files](bugs/launch-without-files.md).
- [A founder that died as its service went live left it `starting` for good](bugs/founder-dies-with-the-files.md).
- [`run` chose a node whose disk was full](bugs/run-on-a-full-disk.md).
- [A system file that is first opened after a move came from the new machine](bugs/late-system-file.md).

### Commands and control

- [A primary with an expired certificate was kept, and took in no replica](bugs/expired-primary.md).
- [A full node's reports outgrew their room](bugs/reports-outgrew-their-room.md).
- [A stop after a power cut could take a finished command for one under way](bugs/revision-before-a-primary.md).
- [`reclaim` refused a service whose first recovery had been called off](bugs/reclaim-after-a-second-recovery.md).
- [The guide's reboot, run as a script, took two nodes down at once](bugs/maintenance-done-too-soon.md).
- [Renewed credentials reached neither etcd nor a running backup](bugs/renewal-is-not-taken.md).
- [`logs -f` exited with 0 when its service was recovered](bugs/follower-ends-at-a-recovery.md).
- [`exec` succeeded though it had cut its command short](bugs/exec-cuts-its-output.md).
- [One backup with a clock that was ahead hid all later ones from `restore --at`](bugs/backup-from-the-future.md).
- [`backup --keep` deleted the only good backups](bugs/keep-prunes-the-good-backups.md).
- [A backup that was taken during a restart restored a service that stayed down](bugs/backup-of-a-dying-program.md).
- [`logs -f` lost four seconds of output in a failover](bugs/follower-loses-a-failover.md).
- [`rebuild_rate = 150` was 150 bytes a second](bugs/size-without-a-unit.md).
- [A stop killed a server whose start script ran in the background](bugs/script-in-the-background.md).
- [Each repeat of a failed `apply` took down one more service](bugs/repeated-apply.md).
- [Repeated and interrupted rollouts got past their failed canaries](bugs/rollout-guessed-its-progress.md).
- [An outage made a rollout restart the sound services](bugs/outage-undoes-a-rollout.md).
- [A wrong port passed a rollout, if the right one was high or for UDP](bugs/unwatched-ports.md).
- [A hung canary passed after a failover](bugs/hung-canary.md).
- [An outage of the gateways had a sound program restarted](bugs/outage-restarts-a-program.md).
- [A port of `exec` had a program restarted, and checks' processes piled up](bugs/outsiders-in-health.md).
- [A daemon that `exec` had started again was ended while it served](bugs/daemon-started-by-exec.md).
- [An undo let a repeated `apply` past its failed canary](bugs/undo-forgets-a-verdict.md).
- [A canary that had crashed passed a release that exits with 0](bugs/crashed-canary-passes.md).
- [After `reclaim`, a repeated rollout went past its failed canary](bugs/reclaim-forgets-a-canary.md).
- [A database's outage restarted programs that poll, or soon give up](bugs/hasty-callers-restarted.md).
- [A hung program was never restarted while a thread retried a dead address](bugs/dead-peer-shields-a-hang.md).
- [A random UDP port failed a sound update of a TCP server](bugs/random-udp-port.md).
- [`update` reported success for a server that had ended, and for a variable that stayed](bugs/update-false-success.md).
- [After an update, Python went on running the old code](bugs/update-keeps-a-files-time.md).
- [`update --image` deleted `/bin/sh` when `/bin` became a link, and `--undo` hid data](bugs/update-to-a-link.md).
- [An update mixed a database with a new version of its seed](bugs/update-mixes-a-database.md).
- [A rollout's own undo deleted a database](bugs/undo-overwrites-data.md).
- [`update --copy FILE:/data --overwrite /data` deleted the data folder](bugs/copy-deletes-a-folder.md).
- [Python ran old code after `cp`, and after a file had come back](bugs/old-code-after-a-copy.md).
- [`restore --refresh-system` lost moved files, and mixed two trees](bugs/restore-mixes-trees.md).
- [A failover during `cp` left an earlier copy half old and half new](bugs/copy-out-by-half.md).
- [Half an executable passed the rehearsal](bugs/half-an-executable.md).
- [After `update --user`, the program could not read its own copies](bugs/copies-keep-the-old-user.md).
- [An update put a folder in the place of the program's link](bugs/folder-returns-over-a-link.md).
- [`restore --refresh-system` turned a link away from the program's data](bugs/restore-turns-a-link.md).
- [An update replaced a database's tables, and kept its log](bugs/update-mixes-tables.md).
- [Two empty members of etcd and an old one keep different records](bugs/split-etcd.md).
- [`rm` cut a program's last work short if its service held or failed over](bugs/removal-by-the-clock.md).
- [A node that returned after a recovery and a `reclaim` deleted the newest copy](bugs/tombstone-names-no-copy.md).
- [`restore --accept-loss` reset no client that only waited](bugs/restore-leaves-clients-waiting.md).
- [After etcd was restored, a service was "being restored" for good](bugs/restore-that-never-ends.md).
- [`restore` was refused for an address that two backups had, or that `reclaim` had left without a network](bugs/restore-and-addresses.md).
- [`maintain --done` never returned for a node with no replica](bugs/empty-node-is-never-done.md).
- [A command that waited through a recovery said that its service had been removed](bugs/recovery-taken-for-a-removal.md).
- [One machine's pruning spoiled the backup that another was making](bugs/sweep-without-shared-locks.md).
- [`cp` out of a service put a regular file in the place of a device](bugs/copy-replaces-a-device.md).
- [Beside a dead machine, a restore took effect and then reported failure](bugs/restore-waits-for-the-dead.md).
- [A crashed canary stayed down, since it had opened a new SQLite file](bugs/opened-file-blocks-undo.md).
- [`cp` replaced the link to the program's data](bugs/copy-replaces-a-link.md).
- [`update` could not mend a program that had never started](bugs/program-that-never-started.md).
- [A stop killed a server behind a start script, with no grace](bugs/server-behind-a-script.md).
- [After an old release had finished a stop, a crash was never restarted](bugs/stale-stop.md).
- [An update that raised `--memory` restarted the program under the old limit](bugs/restart-under-the-old-limit.md).
- [`apply` restarted services whose files only had new times](bugs/apply-restarts-for-times.md).
- [A wiped or restored etcd cut services off, deleted their copies and gave their addresses away](bugs/etcd-behind-the-fleet.md).
- [`run` and `import` deleted services that had served](bugs/run-deletes-served.md).
- [`update` overwrote files that had been renamed, linked or copied in](bugs/update-overwrites-moved-files.md).
- [An interrupted `update` was carried out by half](bugs/update-by-half.md).
- [`cp` and `export` of a holding service took an old copy](bugs/stale-copy-out.md).
- [A long list of gateways, or one long path, put replicas in a crash loop](bugs/orders-too-long.md).
- [After a large `rm`, a node followed no assignment for minutes](bugs/deaf-after-rm.md).
- [An etcd that was full once stopped all repairs for good](bugs/etcd-full-once.md).
- [Daemons never got through to a slow etcd](bugs/slow-etcd-handshakes.md).
- [Commands that misled, did nothing, or waited in vain](bugs/commands-that-mislead.md).
- [Replicas and daemons that had no place stayed](bugs/strays.md).
- [`reclaim` left a service's limits out of its record](bugs/reclaim-forgets-limits.md).
- [`reclaim` forgot a removal that was under way](bugs/reclaim-forgets-removal.md).
- [`reclaim --keep` said "is kept", and then deleted the service](bugs/keep-finishes-a-removal.md).
- [`rm` said "is removed" of a service that etcd had only lost](bugs/removal-without-a-tombstone.md).
- [`restore --accept-loss` over a service with another address left all its clients hanging](bugs/restore-at-another-address.md).
- [`update` failed with "the service has just changed" when etcd had only paused](bugs/update-during-a-hiccup.md).
- [`cp` into a service whose primary's disk is full waited in vain](bugs/copy-into-a-full-primary.md).
- [`dev down` left what `dev exec` had started](bugs/down-leaves-commands.md).
- [An update left out a file in `/etc`](bugs/update-beside-settings.md).
- [A removed service kept the address of a live one](bugs/address-of-a-removed-service.md).
- [A restart across a failover killed the program with no SIGTERM](bugs/stop-forgotten-in-a-failover.md).
- [A plain `start` cut short the grace of a stop](bugs/default-grace-hurries-a-stop.md).
- [`update --undo` after a new `--reserve` undid the update before that](bugs/undo-of-a-reserve.md).
- [A `start` just after a failover was given the old exit](bugs/old-exit-after-a-start.md).
- [After `--memory` was lowered, no replica could load its store](bugs/lowered-memory-limit.md).
- [A program was killed for the time in which we had held it](bugs/grace-runs-in-an-outage.md).
- [`update` never changed `/etc/hosts`](bugs/hosts-never-updated.md).
- [`logs -f` ended in silence when nobody answered](bugs/follower-takes-silence-for-removal.md).
- [`cp NAME:FILE/. OUT` made an empty folder](bugs/file-copied-as-a-folder.md).
- [A gateway that heard nothing of a move dropped the route when the old record was removed](bugs/route-after-a-blind-removal.md).
- [Near the memory limit, `cp` and `update` stopped halfway, and deleted the old file](bugs/copy-made-by-half.md).
- [An update that lacked memory could not be given any](bugs/update-without-room.md).
- [`update` never changed a folder's mode or owner](bugs/update-skips-folders-rights.md).
- [What an `exec` had left running kept a dead service `protected`](bugs/leftover-of-an-exec.md).
- [Expired certificates could not be renewed one daemon at a time](bugs/renewal-after-expiry.md).
- [A service that was too large to load could not be given more memory](bugs/too-large-to-load.md).
- [`logs -f` took a wiped etcd for a removal](bugs/follower-and-a-wiped-etcd.md).
- [`cp` out changed the targets of symbolic links](bugs/copied-link-is-tidied.md).
- [For seconds after etcd was wiped, a service passed for removed](bugs/lost-service-passes-for-removed.md).
- [After a lost etcd, `apply` started a second service of the same name](bugs/name-of-an-unheard-service.md).
- [`status` said `holding` of a service whose primary had an expired certificate](bugs/expired-primary-looks-dead.md).
- [`status` said "no majority" of a service that was serving](bugs/one-replicas-no-majority.md).
- [A power cut of the nodes was reported as the loss of all gateways](bugs/gateways-blamed-for-the-nodes.md).
- [A drain broke off a copy out of a service](bugs/drain-ends-a-copy.md).
- [`cp` and `update --copy` hung if the primary failed during the upload](bugs/upload-to-a-dead-primary.md).
- [`cp` and `update --copy` failed if two nodes were drained during the upload](bugs/drains-end-an-upload.md).
- [`cp` parted hard links, and joining them had an update refused](bugs/parted-hard-links.md).
- [`update --replicas` waited in silence](bugs/silent-resizing.md).
- [During the upgrade, `update` and `cp` destroyed a program's data](bugs/old-node-judges-files.md).
- [A restart waited seconds for a core](bugs/restart-waits-for-a-core.md).
- [A restore that could not end held a serving service](bugs/restore-without-a-fence.md).
- [A drain ended an export](bugs/drain-ends-an-export.md).
- [`apply` deleted a service that was being imported, or had been since it looked](bugs/apply-deletes-an-import.md).
- [An update during an import was made by half](bugs/update-during-an-import.md).
- [A new image took the place of the operator's own settings](bugs/image-drops-own-settings.md).
- [A service could not be changed after a recovery had lost an update](bugs/update-lost-by-a-recovery.md).
- [`update --no-patching` left the patches](bugs/no-patching-restarts-nothing.md).
- [`etcd --rejoin` did nothing once the unit had tried to start](bugs/rejoin-after-a-refused-start.md).
- [A lower memory limit was not refused during an outage](bugs/memory-lowered-in-an-outage.md).
- [`run` can pick the address of a service that the control plane has not heard of](bugs/address-of-an-unheard-service.md).
- [Images were misread, and ordinary ones refused](bugs/misread-images.md).
- [A `run` or `import` whose first node failed never finished](bugs/import-cut-short.md).
- [Commands went to a removed service that had the same name](bugs/removed-namesake.md).
- [A stop overtook the replay, and a client was reset](bugs/stop-before-the-replay.md).
- [`rm` from a machine whose clock was ahead gave no grace](bugs/deadlines-by-another-clock.md).
- [A stop during a restart for health sent a second signal](bugs/told-to-stop-twice.md).
- [A grace ran out while the program waited for a core, and nothing said so](bugs/grace-without-cores.md).
- [A drill deleted production's backups](bugs/drill-prunes-backups.md).
- [A job that has finished well stops the rollouts of its file](bugs/finished-job-stops-a-rollout.md).

### TCP and gateways

- [Clients that don't read shrink every send buffer](bugs/stuck-readers.md).
- [A primary was kept though its way to the gateways lost large packets, or a quarter of all](bugs/lossy-way-to-the-primary.md).
- [A restarted gateway cut off its machine's containers that only listen](bugs/forgotten-containers.md).
- [After 4 GiB, a gateway's old segments passed for new](bugs/old-segments-after-wrap.md).
- [An earlier connection's last ACK took another machine's route](bugs/stolen-route.md).
- [A second client with the same address and port could end the first's handshake](bugs/foreign-reset.md).
- [A reset looked like a clean end](bugs/reset-reads-as-end.md).
- [Output went for ever to a gateway that had lost its clients](bugs/withdrawn-gateway.md).
- [A reset that was committed and not released was never sent](bugs/lost-reset.md).
- [A failover turned an answer into a bare reset](bugs/answer-before-a-reset.md).
- [Packets between a replica and the gateways multiplied](bugs/multiplying-messages.md).
- [With `--connect-to`, answers went to a gateway that forbade them](bugs/answers-through-the-wrong-gateway.md).
- [A gateway that lacked one service stayed out of the route for all](bugs/gateway-out-for-good.md).
- [A gateway that could not save its table said that it knew of a removal](bugs/unsaved-removal.md).
- [A gateway that lost its route failed calls that another could carry](bugs/call-without-a-route.md).
- [A port whose reset died with a gateway could not connect again](bugs/refused-port.md).
- [A service could open only 28,232 connections a minute to one server](bugs/outbound-ports.md).
- [A path MTU under 576 hung a download](bugs/small-path-mtu.md).
- [A gateway that kept crashing stalled clients for up to 112 s](bugs/crashing-gateway.md).
- [A gateway that was short of CPU collapsed](bugs/starved-gateway.md).
- [A reset outlasted the answer before it](bugs/reset-after-spent-tries.md).
- [A client that paused its reading waited 22 s if a gateway died](bugs/closed-window.md).
- [After a long outage, one lost datagram cost 18 s](bugs/lost-replay.md).
- [Junk from many ports crowded out a client's lost segment](bugs/junk-crowds-replay.md).
- [Late segments made a client forget a gap, and what only its own timer can mend](bugs/hidden-gap.md).
- [A gateway that came back was kept out of the route while the other was down](bugs/long-hold-down.md).
- [One old packet could hold up a connection for good](bugs/obsolete-packet.md).
- [After an outage, the service took a round trip to last as long](bugs/outage-as-round-trip.md).
- [A gateway could put one client's bytes into another's connection](bugs/wrong-packet-in-a-train.md).
- [A new primary repeated only some of a crowd's resets](bugs/crowd-of-resets.md).
- [A whole upload looked broken after a long outage](bugs/error-after-the-end.md).
- [Behind shared gateways, a second machine could end the first's connection](bugs/port-clash.md).
- [Clients that did not read made another's writes wait](bugs/slow-readers-starve-writers.md).
- [Datagrams just over a path's MTU never arrived](bugs/datagram-over-a-path-mtu.md).
- [A blocking read returned fewer bytes than it had asked to wait for](bugs/short-reads.md).
- [Clients that stopped reading could have a primary killed](bugs/room-of-half-read-queues.md).
- [A new primary's backlog waited for windows that had not opened](bugs/first-backlog.md).
- [Keep-alive ignored `TCP_USER_TIMEOUT`](bugs/keep-alive-ignores-user-timeout.md).
- [A listener's `TCP_USER_TIMEOUT` ended handshakes](bugs/listeners-user-timeout.md).
- [Unanswered keep-alives shortened the timeout of a later write](bugs/silence-before-a-write.md).
- [A write that the program had aborted was delivered later](bugs/aborted-write-comes-late.md).
- [A failover lost what a peer had sent just before its reset](bugs/request-before-a-reset.md).
- [A gateway that came back brought requests that their clients had long given up](bugs/abandoned-request-comes-late.md).
- [A quiet service never committed a peer's reset](bugs/uncommitted-reset.md).
- [The primary delivered a request that the program had aborted, after its successor](bugs/aborted-request-waits-for-a-gateway.md).
- [An aborted request undid a newer write after a moment's fault](bugs/overtaken-request.md).
- [Requests waited 5 s when a gateway's way reordered them](bugs/reordered-requests.md).
- [An idle gateway lost requests on a path that another had already left](bugs/idle-gateway-keeps-a-failed-path.md).
- [An aborted request undid a write after two handovers in a row](bugs/queue-across-handovers.md).
- [After a failover, the program took the replay in the order of its descriptors](bugs/replay-in-descriptor-order.md).
- [A replay went in at once, so a server with `select` or threads reordered it](bugs/replay-at-once.md).
- [An aborted request undid a newer one that had lain in a frozen gateway](bugs/frozen-gateway-dates-early.md).
- [A known queue became a path when the prompt gateway failed with the primary](bugs/queue-outlives-prompt-gateway.md).
- [A machine with a client's address got its bytes, and ended its connection](bugs/twin-ends-a-connection.md).
- [A rebooted client was locked out of its port, though both gateways were well](bugs/rebooted-client-is-locked-out.md).
- [An upgrade put old and new gateways in different realms](bugs/upgrade-splits-a-realm.md).
- [An outage of the gateways used up TCP's timeouts](bugs/outage-counts-against-peers.md).
- [One keep-alive through a withdrawn gateway reset a sound client](bugs/lone-keep-alive.md).
- [An answer before a close was cut at the first window](bugs/answer-cut-at-a-close.md).
- [A server that waited for a whole message hung above 64 kB](bugs/small-first-buffer.md).
- [A call failed for want of a route, though a good gateway carried it](bugs/one-gateways-refusal.md).
- [After a move, a NAT forgot an idle client's connection](bugs/nat-forgets-a-client.md).
- [A link's bounce took routes away for good](bugs/dropped-routes.md).
- [A gateway's fault had a service's call served twice](bugs/call-served-twice.md).
- [After a failover, a UDP listener heard nothing more](bugs/listener-in-another-realm.md).
- [Nearly every drain dropped datagrams](bugs/drain-drops-datagrams.md).
- [`--connect-to` stayed open to any UDP server that had answered](bugs/answer-makes-a-client.md).
- [An unasked ACK ended a half-closed connection](bugs/probe-ends-a-half-closed-connection.md).
- [A close with an urgent byte unread sent no reset](bugs/unread-urgent-byte.md).
- [AF_XDP went round a new firewall](bugs/rings-pass-a-new-firewall.md).
- [One overheard question let anyone speak for a gateway for good](bugs/overheard-check.md).
- [After a drain, an uploader waited 15 s beside a good gateway](bugs/lone-window-update.md).
- [Clients that connected as SYN cookies ended were never answered](bugs/last-cookies.md).
- [An imported copy sent its own datagrams to the original](bugs/import-writes-to-the-original.md).
- [A gateway that was out of touch took clients to a program that had been replaced](bugs/unaware-gateway.md).
- [A gateway without etcd keeps the old `--connect-to`](bugs/old-connect-to.md).
- [With `--connect-to`, a new gateway forbids datagrams to a client that has subscribed](bugs/forgotten-subscriber.md).
- [`TCP_USER_TIMEOUT` did not drop a peer that never reads](bugs/stuck-reader-outlasts-user-timeout.md).
- [A probe's answer let an aborted request in behind a newer one](bugs/probes-answer.md).
- [A server with `poll` reorders a frozen gateway's backlog](bugs/poll-behind-a-frozen-gateway.md).
- [A replay in steps sets off further steps](bugs/steps-breed-steps.md).
- [A peer's reset was not believed once its gateway was gone or had forgotten it](bugs/unheard-reset.md).
- [Two machines with one address got each other's datagrams](bugs/twin-gets-datagrams.md).

### The kernel and memory

- [After one crash, Squid found itself in its old pid file for good](bugs/stale-pid-file.md).
- [Small differences from Linux in signals, stamps and inotify](bugs/small-differences-in-signals-and-events.md).
- [`MADV_REMOVE` freed none of a service's disk](bugs/removed-pages-stay-charged.md).
- [A drain made an idle service's timers late](bugs/idle-time-taken-for-an-outage.md).
- [A brief power cut made a quiet service's timers late](bugs/idle-time-before-a-power-cut.md).
- [Answered updates were lost in a failover after Linux had moved a page](bugs/moved-page.md).
- [A write could be missed if its page's fault was logged after its window had closed](bugs/fault-logged-late.md).
- [A store that the host made for the program ended the tracking of its page](bugs/host-store-ends-tracking.md).
- [After a failover, forked workers stayed slow for good](bugs/workers-copy-their-table.md).
- [A passing shortage of memory cost a service its state](bugs/passing-shortage.md).
- [On Linux 6.1 a sandbox failed when two neighbouring mappings were written](bugs/protection-across-mappings.md).
- [`cpuid` gave the host's rate for `rdtsc`](bugs/stated-rate.md).
- [An upgrade ended a program that calls `modify_ldt`](bugs/upgrade-refuses-modify-ldt.md).
- [An adoption hid a missed write from the scrub](bugs/adoption-hid-a-missed-write.md).
- [A program is charged for time that it waited for a core](bugs/throttled-time-is-charged.md).
- [Terminals and sockets accepted requests, and ignored them](bugs/accepted-and-ignored.md).
- [A call that slept went on with whatever file had got its number](bugs/reused-descriptors.md).
- [A write of over 256 kB could be torn](bugs/torn-long-writes.md).
- [Other threads saw a private mapping of a file half made](bugs/half-made-mappings.md).
- [A handover was ordered again every second](bugs/handover-loop.md).
- [A private mapping showed zeros where its file had grown](bugs/mapping-misses-growth.md).
- [Corners of locks, private mappings, inotify and `SIGIO` differed from Linux](bugs/corners-of-memory.md).
- [A test of a restore counted faults that came from later cuts](bugs/counted-adoptions.md).
- [A patched call could bring back old vector registers](bugs/stale-vector-registers.md).
- [On AMD a handler found the AVX-512 registers in the wrong place](bugs/signal-frame-layout.md).
- [After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame](bugs/frames-after-a-move.md).
- [A program that put its gs base back entered the kernel as another carrier](bugs/borrowed-gs-base.md).
- [A stack could grow over a trampoline](bugs/trampoline-in-stack.md).
- [`rdtsc` could raise `SIGSEGV`](bugs/rdtsc-faults.md).
- [A periodic timer that was set in the past lost its phase](bugs/timer-loses-phase.md).
- [A failover to a machine whose clock was ahead ended the program's timeouts](bugs/clock-ahead.md).
- [A lost kick stopped the whole service](bugs/lost-kick.md).
- [`sendfile` and `splice` ignored a socket's timeouts](bugs/sendfile-ignores-timeout.md).
- [A thread that waited for an inheriting mutex ran no handler](bugs/inheriting-mutex-takes-no-signal.md).
- [A blocking write to a pipe failed with `ENOMEM`](bugs/pipe-write-out-of-memory.md).
- [Most of ten processes starved for one `flock`](bugs/herd-starves.md).
- [A long call stalled the other processes](bugs/long-call-stalls-others.md).
- [A short write starved behind long ones](bugs/short-write-starves.md).
- [A waiting `open` lost its FIFO, and a waiting `sendfile` its place](bugs/fifo-found-again.md).
- [`sidt` across two pages never finished](bugs/store-across-pages.md).
- [A forking server's open connections waited for a lock that was behind a crowd](bugs/lock-behind-a-crowd.md).
- [A long copy between files could be torn, or made twice](bugs/torn-long-copies.md).
- [On a slow machine, a program under `sandbox --restore-every` never ended](bugs/restores-outrun-the-program.md).
- [On crowded cores, a restore at every call came near the tests' deadline](bugs/restores-wait-for-threads.md).
- [A program stayed behind for good](bugs/behind-for-good.md).
- [A thread that takes both of another's bases gets that one's results](bugs/both-bases-borrowed.md).
- [A FIFO's reader can see an end before its writer has begun](bugs/fifo-ends-early.md).
- [A few odd calls fail otherwise than on Linux](bugs/odd-errors.md).
- [`sendfile` to a pipe waits where Linux gives what fits](bugs/sendfile-overfills-a-pipe.md).
- [A stopped process swallowed a futex's wake-up](bugs/stopped-futex-waiter.md).
- [Each small read of a unix stream took as long as its queue](bugs/slow-small-reads.md).
- [Half of a pointer to the kernel lay in a program's signal frames](bugs/pointer-beside-the-keys.md).
- [A host that refused only `pkey_mprotect` ran no program](bugs/refused-protection-key.md).
- [A waiter for a semaphore's zero missed it](bugs/missed-zero.md).
- [A FIFO that was opened anew reported an earlier writer's end](bugs/reopened-fifo-hangs-up.md).
- [A stopped process group that lost its parent stayed for ever](bugs/stopped-orphans.md).
- [A long write to a unix stream timed out while its reader kept up](bugs/send-timeout-despite-progress.md).
- [Datagrams that were sent with `UDP_SEGMENT` left as one](bugs/joined-datagrams.md).
- [An address whose family was left zero was refused](bugs/address-without-family.md).
- [MariaDB never synced its commits](bugs/database-skips-fsync.md).
- [A file named `/dev/shm` could hang the kernel on every machine](bugs/file-named-shm.md).
- [Four ways in which a program could believe that data was on disk](bugs/believed-syncs.md).
- [Closing an `O_PATH` descriptor ended the process's locks](bugs/path-descriptor-ends-locks.md).
- [A System V message for a sleeping receiver could be lost or stolen](bugs/last-message-lost.md).
- [Small writes to a unix stream or a terminal were split, and mixed](bugs/torn-small-writes.md).
- [The upgrade moved `/dev/shm` to another device under a running program](bugs/device-changes-in-the-upgrade.md).
- [A child that was forked as its parent was killed lived on](bugs/fork-escapes-a-kill.md).
- [A lower `--cpus` left a pinned thread with no CPU](bugs/empty-affinity.md).
- [A thread with its own descriptors ended its process's locks](bugs/unshared-thread-ends-locks.md).
- [A `ppoll` with no time left let no signal in](bugs/timeout-before-signal.md).
- [A killed worker took one more job](bugs/killed-worker-takes-a-job.md).
- [A failover made a sleeping `select` fail](bugs/blocked-call-begins-anew.md).
- [A busy thread took the main thread's signal, and a stop lost the save](bugs/signal-to-a-busy-thread.md).
- [A deadlock of record locks was never reported](bugs/unreported-deadlock.md).
- [A futex's waiter slept on after its owner had ended, or its file was first written](bugs/futex-waiter-is-forgotten.md).
- [A writer was not told that there was room](bugs/room-is-not-announced.md).
- [inotify reported a hard link under another name](bugs/inotify-names.md).
- [Timers, unix datagrams and a few other calls answered otherwise than Linux's](bugs/small-differences.md).
- [`SEM_UNDO` took a program past its memory limit](bugs/uncharged-undo.md).
- [A failover cleared a bit of MXCSR, and a tick the ID flag](bugs/lost-register-bits.md).
- [Any allocation was granted](bugs/absurd-allocation.md).
- [inotify, signals' information, and calls that were told not to wait](bugs/events-signals-and-waits.md).
- [A truncation undid a store to a private mapping](bugs/lost-store-to-a-mapping.md).
- [A 32-bit program that saved gs and loaded it again got the wrong segment](bugs/reloaded-selector.md).

### Security

- [Any certificate could read and write all of etcd](bugs/etcd-rights.md).
- [One false figure ended every control daemon](bugs/false-figures.md).
- [`cp` out let a program write the operator's other files](bugs/copy-out-follows-links.md).
- [Two rolled-back disks forgot answers once the gateways had restarted](bugs/restarted-witness.md).
- [A revoked admin removed a service](bugs/lost-revocation.md).
- [Secrets reached the audit log, a temporary folder and cores](bugs/leaked-secrets.md).
- [Any user could stop backups, and seven smaller gaps in the guards](bugs/open-lock.md).
- [An emptied list of the revoked cleared everyone](bugs/emptied-revocations.md).
- [An image's health check had no bound on its length](bugs/endless-health-check.md).
- [Two stolen keys can have a service taken for removed](bugs/unsigned-tombstones.md).
- [A gateway that was renewed in place never reached etcd again](bugs/gateway-misses-renewal.md).
- [One flipped bit on a gateway's disk stopped a service](bugs/damaged-table.md).
- [A gateway that had lost etcd believed any node](bugs/gateway-trusts-strangers.md).
- [One replica's forged placement made its neighbours fail over without end](bugs/forged-placement.md).
- [A replica's sparse file ended its daemon at every start](bugs/sparse-file-ends-daemon.md).
- [A replica could hang its daemon, and grow its marker](bugs/marker-lock-left-behind.md).
- [A log that could not be written ended the daemon](bugs/shared-log.md).
- [One service's reports filled etcd, and drove the operator's terminal](bugs/reports-fill-etcd.md).
- [`--connect-to HOST:PORT` opened every UDP port of that host](bugs/connect-to-opens-ports.md).
- [An operator could remove a service with no line in the audit log](bugs/unlogged-removal.md).
- [An export could name another service's files](bugs/import-names-others-files.md).
- [An image's layer could unpack without bound](bugs/layer-without-bound.md).
- [A replica could have its daemon read any named pipe](bugs/daemon-reads-private-pipe.md).
- [Commands followed any node's claim to a service](bugs/impostor-node.md).
- [A few dozen wordy replicas could make their node count as dead](bugs/reports-too-large.md).
- [Placements' signatures expired with a certificate that had been renewed](bugs/expired-signatures.md).
- [A program that forges its kernel's figures gets more memory with each restore](bugs/forged-limit-grows.md).
- [Another machine could take a connection's route by guessing its position](bugs/guessed-position.md).
- [Passwords were printed, and lay in etcd in the clear](bugs/passwords-in-the-clear.md).

### Checks that could pass a bug

- [A test's disk in memory waited for itself](bugs/test-disk-waits-for-itself.md).
- [Two tests failed once in a crowded run](bugs/two-failures-in-a-crowded-run.md).
- [The scale benchmark missed a whole repair](bugs/repair-between-two-looks.md).
- [On under four cores, twenty fault tests passed whatever happened](bugs/tests-that-could-not-fail.md).
- [A campaign passed though copies differed and commands failed](bugs/lenient-campaign.md).
- [A load passed while its requests waited 6 s](bugs/stall-measured-as-silence.md).
- [No cluster test saw a daemon panic, and none ran what is shipped](bugs/unseen-panics.md).
- [The simulator and the models never tried two bad disks, deletions, or a recovery with machines gone](bugs/gaps-in-the-simulator.md).
- [The tests' disks could not fail as real ones do](bugs/gaps-in-the-faulty-disk.md).
- [Tests that had been eased, or did not check what they were cited for](bugs/eased-tests.md).
- [Tests that failed by chance, or could hang](bugs/chance-failures.md).
- [The campaign took a repeated SYN for an ACK](bugs/repeated-syn-judged.md).
- [Two tests failed by chance](bugs/tests-that-failed-by-chance-again.md).
- [Fixes that were begun, and leads](runs/unfinished-fixes.md).
