# Drains of a full cluster stall when the host takes its cores away
Area: Commands and control

- **Showed.** `drains::draining_each_node_of_a_full_cluster_of_six_harms_no_client` once waited 4.07 s, with p99 at 1.96 s, while the host withheld 710 s of 16 cores in 143 s. That run's logs were not examined.
- **Reproduced,** with the same 48 services and load, on eight cores of a virtual machine. A real-time loop on each core took a share of it, in random bursts of 20 ms on average. That stands in for a hypervisor, and may differ from one.

  | The loops' share | Nodes drained | p50, ms | p99 | Longest wait |
  |---|---|---|---|---|
  | none | 6 | 13 | 196 | 385 |
  | 50% | 2 | 152 | 695 | 1,624 |
  | 65%, in 19 runs | 1 | 140 to 440 | 1,078 to 3,522 | 1,978 to 8,683 |
  | 65% | none | 319 | 1,582 | 3,137 |

- **Cause.** Mostly a lack of cores. The test uses about six, and had under three. Each node's 24 to 32 replicas got 0.2 cores or less between them, and its primaries' threads were ready to run for nearly all of the time.
  In the longest stall that was traced, 6.7 s, the service had no handover, failover or copy. Its primary's thread ran for about 11 ms, and once waited 1.8 s for a core. With no drain at all, a client still waited 3.1 s.
- **Mended.** [Heartbeats waited for the heap's lock](heartbeats-wait-for-the-heap.md), which caused needless failovers. The longest waits were 5.6, 2.0 and 2.5 s without that fix, and 4.7, 5.0 and 3.5 s with it, in turn. Runs differ too much to tell those apart.
- **Tried in vain.** The suspect was [shedding](../decisions/slow-machines.md#one-primary-at-a-time): a machine that is only full of its own primaries lets them go as fast as one that is robbed of its cores.
  A draft told the two apart by each primary's usual share of CPU, and let a full machine shed one in sixteen at a step. It did not help, and is dropped. To shed nothing did not keep 3 s either. The three took turns, at 65%:

  | Shedding | Longest wait, s | p99, s | Failovers |
  |---|---|---|---|
  | As it is | 3.9, 4.0, 5.3 | 1.7, 1.9, 2.2 | 10, 9, 6 |
  | The draft | 4.3, 6.6, 8.7 | 2.2, 2.3, 3.5 | 25, 10, 43 |
  | None for a partial shortage | 4.4, 4.2, 2.7 | 2.3, 2.0, 1.2 | 11, 0, 7 |

- **Open.** Backups still depose primaries for a machine that is nearly as full: 25 failovers in the run with no loops, where no wait passed 0.4 s. With the loops, some stalls of 4 to 6 s began with one. The two runs with waits of over 8 s had 32 and 43 failovers, but another with 32 kept 2.5 s.
  The trials behind those have since [been replaced](../decisions/moving-by-waits.md). These runs were not repeated.
- **Test.** It keeps its load and its bound, and excuses nothing.
- **Unexplained.** With that fix, `drains::every_node_of_a_full_cluster_*::full_size` failed once after 22 s, on a machine whose load average was probably over 100. Its message was not kept. The next run passed, with a longest wait of 289 ms.

## Where its cores go

In a passing run of the suite it took 6.6 of its 16 cores. It cut 39,982 epochs in 40 s, at 960 requests a second: each service is so lightly loaded that **each request is an epoch of its own**, on three replicas and three disks.
So it asks for about 7 ms of CPU a request, with its start and its drains. The failing run lost 710 of 2,288 core-seconds and took nearly three times as long as this one.

The smallest sibling (12 services, four cores, a test build) was sampled with `perf`, twice, on a busy machine. The full test was not.

| Threads | First run, 45 core-seconds | Second run, 17 |
|---|---|---|
| Replicas' main threads | 36% | 25% |
| Daemons' and commands' main threads, and their runtimes | 20% | 30% |
| etcd | 12% | 18% |
| The test's disks: FUSE and the disk in memory | 7% | 9% |
| Writers of logs | 4% | 2% |
| Gateways' forwarding | 3% | 4% |
| Trials of cores | 3% | none |
| The programs | 4% | 1% |
| Across all of those, P-384 | 6% | 9% |

- **Mended: P-384.** Each new replica, command and call to an agent shakes hands. A `rustls` server takes P-384 whenever it is offered, and `ring` is slow at it. Clients now offer only X25519 and P-256, which match the certificates and the cipher.
  The first draft only put X25519 first in the list. The server's own ranking ignores that order, so it would have added a round trip and saved nothing. Servers still accept P-384, so that release 0.3 needs no second try.
  Test: `a_handshake_agrees_on_x25519_at_the_first_try`, in `wire`.
- **Nothing else stood out.** The replicas' profile is flat: apart from P-384, no function has 1% of all samples. The traces and the movable clock don't show. The trials feed the shortage that starts them, but with 3%.
- **The needless failovers, by reading.** In the lab all machines share the same cores, so none is better. A verdict compares one trial with another that may be 2.5 s older, and a trial is three spins of one thread,
  so it mostly measures the core on which that thread happened to be. One trial counts for longer than the 400 ms for which a verdict must hold, so that wait filters nothing. This was not confirmed by a run, and is not mended.
- **So the 4.07 s** is still put down to the withheld cores, and was not seen again. The runner now waits for such a spell to pass before it starts the test. One that begins during the test can still fail it.
