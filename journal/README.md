# Journal

Why each part is as it is. An entry opens with its problem, its choice and the result, and goes on with the options, the figures and what went wrong.
It tells of the commits that it names, and a later one may overtake it. [`docs/`](../docs) says how things are now.

Start with [the baseline](baseline.md), [when to cut an epoch](epochs.md) and [replication](replication.md).

## Running a program

- [The trap, and what it costs](trap.md). Raise a signal with seccomp, and wait for the supervisor in a seccomp notification.
- [The kernel in the program's address space](kernel-in-place.md). Load a second copy of our executable into each process, run the kernel on the calling thread, and turn busy call sites into jumps.
- [Who gets a CPU, and how a carrier waits](turns.md). Woken threads go before computing ones, and a carrier watches for its summons before it sleeps.
- [Crowds of threads and processes](crowds.md). Threads that only timed out go last, brief sleepers get every other turn, and computing threads half of the time.
- [Mappings for the next child](leftovers.md). A host process keeps its mappings when its space ends, and the next space takes over those that are right for it.
- [What the kernel itself costs](kernel-cost.md). Hash the tables that need no order, and keep descriptors in blocks that a `fork` shares.
- [When a second carrier pays](second-carrier.md). Not for brief threads, nor while carriers mostly wait for the kernel's lock.
- [The kernel as records](kernel-as-records.md). Keep state in tables that note each mutable borrow, and make a blocked call again from its start.
- [The file system](file-system.md). Keep one tree, and copy each name into it from the base when it is first used.
- [Millions of files, and thousands of connections](many-files.md). Keep inodes and names in buckets that are fetched on first touch.
- [Files at the cost of disk](files-on-disk.md). A file's pages are unchanging blocks in one page file for each replica, found through a persistent map. A checkpoint names their places.
- [Pipes and sockets in a kernel that can't sleep](pipes-and-sockets.md). Let a sleeping call keep its file, decide about blocking in one place, and collect descriptors in flight by trial deletion.
- [epoll](epoll.md). Keep an unsaved set of candidates, and save only edges that are not yet reported.
- [A TCP for held output](tcp.md). Write our own TCP, which makes segments only at the cut, saves only what it has promised, and starts timers at release.
- [Receive buffers that grow as they are read](growing-buffers.md). Start at 64 kB, so that an overload's backlog stays with the clients.
- [Running programs as their packages expect](ordinary-programs.md). Show the folders of `/var` and `/run` without their files, and add capabilities and a locked shadow file.
- [Redis's save, Java's collector, and a thousand threads](background-work.md). Give a saving child a counted share of the supervisor, and another core.
- [Long calls](long-calls.md). A call counts its work, pauses after 256 kB's worth, and is made again from its saved progress, as a blocked call is.
- [The memory limit, before and after a restore](limits-after-a-restore.md). Our own shortages are cured or become the machine's fault; objects are counted from the tables' contents; a restore forgives what a copy adds.

## Epochs

- [The baseline](baseline.md). Mark the first version that worked, which is Remus as published: whole pages, every 25 ms.
- [When to cut an epoch, and who gets the supervisor](epochs.md). Cut as soon as output waits, and remove what then saturated the supervisor.
- [How often to cut](pacing.md). Keep epochs 800 µs apart, if output came while one was in flight.
- [One budget, and work paid for by the batch](budget.md). One crate, `budget`, plans when a primary takes input, cuts and waits. Epochs are three times as far apart as one costs, and input waits as long.
- [The program maps the image, and faults tell us what it writes](shared-mapping.md). Map the image shared and write-protected, and trap each first write.
- [Finding writes](drafts.md). Let the host mark written pages in a private mapping, and scan only around the addresses in a log of faults.
- [Live pages, with the image as their twin](live-pages.md). The program maps a cache of the image, a cut compares the pages that faulted, and a large heap is warmed in bulk.
- [Spending idle cores on latency](idle-cores.md). The emptier a machine, the shorter its epochs; and what else was tried for the full one.
- [A promoted program's first requests](cold-start.md). Map a heap in runs of up to 32 MB.
- [Private pages over the image](private-pages.md). Map the image privately, keep the host's copies of written pages, and compare them on several cores.
- [Programs that write many pages](many-pages.md). Compare, encode and patch each page in one pass, on several cores. Comparing ahead of the cut gained nothing.
- [The image](image-shared-frames.md). Use one mechanism for all four: pages with reference counts, in tables that are shared too.
- [Finding a record without a search](finding-records.md). One array, with short values in place, and a table of hints before the tree.
- [The disk log](disk-log.md). Write past the page cache, into segments that were filled beforehand and are reused.
- [How fast to write a checkpoint](checkpoint-pace.md). Eight times as fast as the log grows, and not at all for an image that is only growing.
- [One log for each replica, not one for the node](one-log-each.md). Keep a log for each replica, and have [the budget](budget.md) make epochs rarer where flushes are dear.
- [From the cut to the client](commit-path.md). Send each epoch at once to one backup and in batches to the other, and let backups flush without a second thread.
- [The bytes in an epoch](epoch-bytes.md). Compress each epoch alone, with LZ4.
- [Comparing the copies while the service runs](scrub.md). Two comparisons ride on the cuts: live state against the primary's image, and checksums of that image against each backup's. A difference is shipped again.
- [The default durability](default-durability.md). Keep `disk` as the default, at about 0.3 ms for each answer.

## Failover

- [Replication](replication.md). Treat each restarted replica as a stranger with no vote, and change members through joint rosters.
- [The fence, and gateways that can't reach the primary](fence.md). Each append and vote says how long leases may still run, so a new primary outwaits them without knowing the gateways.
- [Noticing that a replica has failed](failure-detection.md). Send heartbeats between daemons that share a service, fast only for primaries, and count silence in the observer's own ticks.
- [One detector, and slow is not dead](one-detector.md). Ask the host whether a late process is working, and never depose one that is.
- [Heartbeats that echo each other](echoes.md). Time round trips by one clock, and suspect a node that hears nothing.
- [Failovers that had no cause](needless-failovers.md). A gateway's start held a core inside Linux for 200 ms. Its device now has no queueing discipline.
- [Keeping a vote through a restart](keeping-the-vote.md). A marker in memory vouches for the disk; a full disk or a failed sandbox ends no replica.
- [Two stalls over 3 s](two-stalls.md). Keep the log for a late backup, and let old leases run out while the image loads.
- [Stalls in copies and restarts](restart-and-copy-stalls.md). Open the window for a slow disk, copy to a far backup over its link, resume a copy, and load past the page cache.
- [How long a failover stalls](failover-stall.md). Measure each fault at each size of heap, and delete a drained replica's files in small steps.
- [Backups that lag, and links that crawl](lagging-backups.md). Save a copy as an increment, get a late link going again, and have replicas write checkpoints in turn.
- [A client's own timer](client-timers.md). After an outage, send first the ACK that covers everything. Don't hurry a client by ICMP, which can show it an error.
- [Replica links that reorder or lose packets](reordering.md). Also send epochs as datagrams while a link is late and reorders.
- [Transport](transport.md). Use mutual TLS between replicas, and Noise over UDP to gateways and for heartbeats.
- [One transport between replicas](quic.md). `quinn-proto`, with our own congestion window and timers. TLS over TCP is left to introduce two processes, and to carry whole copies.
- [Clients on two machines with one address](one-address.md). Route output by who has seen the connection, and not by the client's address.
- [What one client can make us keep](floods.md). SYN cookies that are good only once, early segments counted at their real size, and a replay list with no scans.
- [One handshake for each node and gateway](tickets.md). Only daemons shake hands, and each replica gets keys derived from that.
- [When a gateway is healthy](gateway-health.md). While it seeks a primary it probes a few nodes, and is unhealthy if none answers.
- [What a packet costs a gateway](trains.md). Threads, trains of datagrams and turns by the clock; most of the cost is the one write for each answer.
- [How much of a gateway's work can be avoided](gateway-floor.md). Little: each design was bounded by skipping its work outright, and none was worth its price.

## Sharing machines

- [Neighbours that dirty more than the machine can carry](fair-shares.md). Bound what is in flight by time, take turns on the link, and make heavy services give way on cores and disk.
- [Twenty-four busy services on three nodes](density.md). Longer epochs, pinning and short time slices were tried, and none was kept.
- [Keeping rebuilds out of the way of epochs](rebuild-bandwidth.md). Copies book one budget for each node, and slow down while cores are short.
- [Forty machines, and a rack lost](forty-machines.md). A queue of a machine's own making is no slow link, and primaries are evened out at once.
- [A gateway that falls behind](gateway-backlog.md). Copies of what it has queued keep it behind. One mend was built, and taken out again.
- [300 nodes and 2,400 services](scale.md). Cut what an idle replica costs in memory, disk and wake-ups.
- [A fleet that is only busy](overload.md). Run heartbeats in real time, and lengthen every patience under overload.

## Operating, and security

- [The control plane](control-plane.md). Guard every change with one key in etcd, let the controller only state wishes, and never delete because a record is missing.
- [Watching a fleet without writing to etcd](observation.md). Keep counters on the nodes, ask for them only while someone looks, and find events by comparing two looks.
- [Upgrades](upgrades.md). Go on writing the old format until every node reads the new, and let each connection speak its older end's version.
- [A service's life](service-life.md). Operators' actions are data that the kernel remembers, and changes are an intent that each primary works towards.
- [Rights for each holder, and revocation by name](rights.md). Make each node and gateway a user of its own in etcd, and revoke by name.
- [The replica's jail](jail.md). Have each replica confine itself before it hears anyone, with a key and base files for its one service.
- [Where a service may connect to](egress.md). Gateways judge each SYN and datagram by `--connect-to`, with no table of connections, and refuse with ICMP.
- [Trying it as a newcomer](first-use.md). Follow the README and the operator's guide on fresh machines, word for word.
- [The package, under systemd](packaged.md). Run the guide's commands as they are written, under both versions of cgroups.

## Testing and measuring

- [Checking every answer](load-generator.md). Use each key on one connection, so that every request has exactly one right answer.
- [The local cluster](local-cluster.md). Give each machine a control group and a nameless network namespace, and keep no other record.
- [Test equipment in an executable of its own](second-executable.md). Move benchmarks, campaigns and local clusters to `understudy-lab`, to which `understudy` hands over.
- [Measuring a full machine, for any version](machine-benchmark.md). Measure eight services under bursts, with a server that makes many calls, through the public commands alone.
- [The fault campaign](campaign.md). Record faults, packets and each replica's own trace first, and judge the record afterwards.
- [Fuzzing by coverage](fuzzing.md). Let libFuzzer drive ordinary tests, which otherwise replay its corpus.
- [A checker that excuses less](stricter-checker.md). Judge each request's wait, and work out from the faults alone who should still have a vote.
- [Fault tests that had been made lighter](strict-tests.md). Mend the placement bug, restore every load, and have someone else go over the five.
- [Seeing three copies, and stopping a drain at each step](testing-drains.md). Count copies from the replicas' own traces, and stop a drain at each step with ordinary faults.
- [Testing zombies](zombie-tests.md). Trace a primary until it enters the call that sends answers, and pause it there.
- [The cluster tests on two cores](two-cores.md). Mend a starved lock. Shrinking the tests' load with the cores was a mistake, and was undone.
- [On separate virtual machines](separate-machines.md). Run the faults on three servers and a client, under the reference load.

## Bugs, each with its cause and its test

- [Failures found in the sandbox](failures-sandbox.md). Keep more host processes, and give a new one a longer first turn.
- [Failures found in TCP](failures-tcp.md). A second FIN, an early resend, and a reset after an orderly close.
- [Failures found in the node](failures-node.md). Bound the share of time in cuts, commit before copying, and count waiting threads as still.
- [Failures found in the control plane](failures-control.md). Found a group only after its placement is known, look twice before reporting, and wait for ports.
- [Failures in drains and at the ports](failures-fleet.md). Try successors in turn, let backups pass on the controller's wishes, and move replicas only to the emptiest nodes.
- [Failures that the simulator found](failures-replication.md). Stalls and one split group, in rare orders of events.
- [Failures that the campaign found](failures-campaign.md). Resets and long stalls under random faults, each traced to its cause.
- [Failures found by the failover tests](failures-failover.md). Copy large system files on another thread, before the call that opens them returns.
- [What the tests of power cuts and disks found](failures-durability.md). What bugs put in by hand showed of the tests, and what reading found beside them.
- [What real programs found](failures-programs.md). Run Go, Redis's own suite and Debian's servers, and mend what they meet.
- [What other people's tests found in the new sandbox](failures-conformance.md). An `epoll_wait` that reported too little, and a fault that only a release build repeated.
- [Failures found by reading](failures-review.md). State that was missing from an epoch, and a machine's faults that passed for the program's.
- [What an independent check of the second design found](failures-second-design.md). Three checks: the long stalls, mended and not, and answers lost to a rolled-back disk.
