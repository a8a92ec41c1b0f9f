# The cluster tests on two cores
Area: Tests and upkeep

- **Problem.** On two cores, four tests missed the 3 s stall.
- **Choice.** Stop a busy thread from starving another of a lock, and shrink the tests' load with the cores.
- **Result.** The first was a real bug. The second hid a miss, and [was undone](../decisions/strict-tests.md).

On virtual machines with two AMD cores, four tests missed the 3 s stall. Equal machines differed about twofold in speed.

## A busy thread starved another of a lock

Stalls were longer than the worst latency of the main connections (10.1 s against 3.6 s, 20.9 s against 9.8 s), and came in groups
about as large as the number of clients that keep connecting. `dispatch`'s accepting thread takes a lock that a worker holds for
each batch. A worker that is never idle unlocks, polls and locks again within its turn, so the thread that it woke always came too late.

Passing connections through a channel would have mended `dispatch` alone, and users can't rebuild their programs. With one thread
that keeps retaking a lock, another needed these many rounds to get it 20 times:

| Linux, one core or many | sandbox, before | after |
|---|---|---|
| 25-186 | over 1,000 | 21 |

Now a thread that has done nothing but sleep on a futex for 10 ms takes the CPU from its waker (`sandbox/src/contenders.rs`). Shorter
waits cost no switch. Test: `a_thread_that_keeps_taking_a_lock_does_not_starve_another`.

## Two cores can't carry the load

That was enough on the faster machines only. The longest stall of Redis and `dispatch` together, with **no fault**, in 20 s on three machines:

| 4,000 requests/s each | 2,000 each |
|---|---|
| 3.1, 9.2 and 17.3 s | 0.8, 1.1 and 1.4 s |

On a queue that grows, a server's round over its connections grows too, and so latency turns into a stall. There was no needless failover.
So the tests' rate follows the cores that a cluster gets. A rate in plain proportion, 2,000, still stalled one connection for 4.3 s on the
slowest machine: the daemons and the transfers don't shrink. One core is now set aside for those, which leaves 1,333. With four
cores or more it is 4,000 as before, and no more clusters run at once than get four each.

The drain of a full cluster saturated both cores too, and stalled for 4.7 s. With a third of its rate: 0.8, 0.9 and 2.995 s.

**The campaign's stalls were nearly all Redis's,** and the one that we traced was a FIN that came 4 s late, with no fault. They begin when it saves,
and the saving child holds closed connections open. We blamed the child's small share of the supervisor, wrongly: it lacks a core.
So the heap that it saves shrinks as well. The weakness itself stays, and is among [the known breaches](stalls-seen.md).

| `random_faults_…` | runs that failed |
|---|---|
| 100 requests/s, 4 MB | 8 of 16 |
| a third of the rate | 3 of 16 |
| that, and no limit on the child's share | 3 of 4, on the slower machines |
| a third of the rate and of the heap | 0 of 16 |

## Also found there

- **A base file was fetched twice.** A fetch was awaited only if all its files were needed, which is no longer so once the first has arrived.
  Those now don't count. `a_file_that_many_services_share_…` failed in 2 runs of 2 before, and in none of 5 after.
- **Eleven nodes of twelve were taken for down** when etcd's leader woke and revoked leases. Reports linger for that reason, but the control daemon had lost its
  own lease, and loaded a new view without them. It now waits as long first. Test: `etcds_leader_wakes_from_a_pause_…`, which meets this only now and then.
- **A drain that needs every last place may be refused** though it could be done, since placement takes one replica at a time. [Since mended](../decisions/strict-tests.md), and the loads above restored.
  `services_that_find_no_room_…` began with such a drain, and now has 33 replicas for 40 places.

**Not mended.** Beside six busy loops of equal priority on two cores, a primary and its program got 6% of a core, and each loop 30%.
It waited over a millisecond for a core each time that it ran, and a trap needs two such turns.
