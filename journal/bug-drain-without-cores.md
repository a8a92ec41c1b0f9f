# Drains of a full cluster stall when the host takes its cores away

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
- **Mended.** [Heartbeats waited for the heap's lock](bug-heartbeats-wait-for-the-heap.md), which caused needless failovers. The longest waits were 5.6, 2.0 and 2.5 s without that fix, and 4.7, 5.0 and 3.5 s with it, in turn. Runs differ too much to tell those apart.
- **Tried in vain.** The suspect was [shedding](slow-machines.md#one-primary-at-a-time): a machine that is only full of its own primaries lets them go as fast as one that is robbed of its cores.
  A draft told the two apart by each primary's usual share of CPU, and let a full machine shed one in sixteen at a step. It did not help, and is dropped. To shed nothing did not keep 3 s either. The three took turns, at 65%:

  | Shedding | Longest wait, s | p99, s | Failovers |
  |---|---|---|---|
  | As it is | 3.9, 4.0, 5.3 | 1.7, 1.9, 2.2 | 10, 9, 6 |
  | The draft | 4.3, 6.6, 8.7 | 2.2, 2.3, 3.5 | 25, 10, 43 |
  | None for a partial shortage | 4.4, 4.2, 2.7 | 2.3, 2.0, 1.2 | 11, 0, 7 |

- **Open.** Backups still depose primaries for a machine that is nearly as full: 25 failovers in the run with no loops, where no wait passed 0.4 s. With the loops, some stalls of 4 to 6 s began with one. The two runs with waits of over 8 s had 32 and 43 failovers, but another with 32 kept 2.5 s.
- **Test.** It keeps its load and its bound, and excuses nothing.
- **Unexplained.** With that fix, `drains::every_node_of_a_full_cluster_*::full_size` failed once after 22 s, on a machine whose load average was probably over 100. Its message was not kept. The next run passed, with a longest wait of 289 ms.
