# An independent check of the third design
Area: Independent checks

**In short.** The known losses, and attacks on each change to the protocol and to write tracking.

A model that wrote none of this code ran the reproducers of the known losses, attacked what had only been read, and then each change to the protocol and to write tracking. **It found no lost update, wrong answer or reset.**

**Method.** Real daemons, in local clusters with their disks in memory. A black-box checker, which shares no code with the project, recorded every request, answer and packet at the client and judged that record by each promise.
Two to five clusters shared four cores, which were 80 to 97% busy, so the waits say little about speed. Each case ran once unless a count is given. The scripts are not part of the project.

## The known bugs, at 48fbbcd9

| What | Result |
|---|---|
| The losses and wrong answers of the last release, 18 scripts | 17 pass. The one that moves pages lost 0 of 512 updates, three times of three. The 18th touches a jar and demands its old time, which is the opposite of [the fix](../bugs/update-keeps-a-files-time.md). Without that demand it passes. |
| Older losses, 42 scripts | 39 pass. Two met a full disk, and passed with room. In one a client waited 3.4 s beside four other clusters, and under 3 s beside one. |
| Older holes, 16 scripts, and hangs, 27 | All pass. |
| A lost replay | Answered 0.5 s after the outage. |
| No gateway for 7 s | Clients wait 7.2 s more, against 6.9 in the last release. That is [their own back-off](../bugs/client-back-off.md). |
| A freeze of 40 s inside a marked test | The test fails: "a client waited 41.4s, which is not the known bug's doing". |
| The planted bugs, in the 11 cluster tests that have one | All caught. |
| A machine's first `run`, 7.0 GB, on four cores, with a later build | 25 s. Later ones took 1.3, 1.2 and 1.4 s. |

## What had only been read

| Attack | Result |
|---|---|
| Three servers' pages are moved 799,000 times, and paged out, through five failovers | All 174,000 answers right. Waits of up to 71 s, on full cores: see below. Private pages can't be moved from outside on one memory node, and there was no swap. |
| A recovery's source dies after the commit and is forgotten. etcd goes back to before the recovery, to its pending successor, or to the commit, and the old majority and the source return | In all three only the successor answered, with gaps of 1.1 s at most, and `reclaim` mended etcd. |
| Ten of twenty services are recovered at once. Four commands are killed, and the control daemons restarted | Every value right, and all old copies deleted. |
| A recovery of 1 GB | Right, but it took 102 s on crowded cores, and its progress showed 0%. |
| Votes that overlap their syncs: beside a paused primary, 16 reboots and kills of the other two, on disks that take 50 to 700 ms | Nothing forgotten. |
| A power cut of all nodes, half way through the first copy of the system files | The next `run` took 8 s. After a failover a sample of the files matched the machine's. |
| 25 cases of sockets, locks and CPU time: urgent data, resets, inherited options, split and upgraded locks, deadlock | The same as Linux, with and without restores. |

The store of system files and the reader of images' layers were read again, with no finding. The arguments for [the fault model's limits](../../docs/reference/fault-model.md) and for [stray writes](../bugs/stray-write.md) were read and seem sound. Only the client's back-off was reproduced.
Images made by hand were not tried again, nor a machine with protection keys.

## The changes

Most were attacked shortly before they landed, merged with each other.

| Change | Attack | Result |
|---|---|---|
| Bytes before a reset are replayed on a new way | 18 cases in which one gateway loses its way, and requests are aborted before and after a newer write | No confirmed write undone. The later request arrived in 8 cases, and in none before. |
| Pages are compared where they lie | A program of two threads checks 20 MB against a shadow while it forks, remaps, protects, discards and reads into it. 25 failovers, drains and power cuts | No wrong word, in parent or child. |
| Batches, and checkpoints of changed lines | The same beside a thread that fills the log, through 15 faults. Increments were on disk at several of the power cuts | The same. A newcomer's power cut during its copy, and a full disk then, were not tried. |
| Witnesses are dropped | A backup hears nothing while gateways go and return at random. Then the primary dies, and the other backup's disk goes back. Ten seeds | Nothing forgotten. It holds until the primary is back, and then often until `--trust-disks`, as before. A lost rack and then a reboot needs no operator, in both scripts. |
| Leases end when their holder answers | Primaries and gateways frozen for 10 s; 20 pauses of about a lease's length; a node and a gateway failing together | One history, and waits of 1.3 s at most. |
| The primary enforces `--connect-to` | A subscriber, through a failover with restarted gateways, a power cut, a recovery and an import | It hears the service throughout. A bystander hears nothing, and the import is silent. Resets across realms were only read. |
| One sleeper of a herd is woken | 234 cases: 13 kinds of wait, with a sleeper killed, stopped or interrupted just before or after the event | No lost wake-up, with and without restores. |
| A restored program's windows open in one go | The checking program with ten more threads, through 13 faults | No wrong word. It was not tried near its memory limit. |
| `maintain` | Two at once, and one during a failover, a drain or the controllers' death. Whatever was granted was turned off | One of the two was refused. The longest wait was 0.8 s. |

## The promises, after the changes

| Build | Scenarios, with fresh seeds | Result |
|---|---|---|
| 73ef27f8, and an earlier merge | All 15 small ones: zombies, lost majorities, old and bad disks, broken drains, gateways, etcd | 14 hold, both times. With no gateway clients wait 6.7 to 6.9 s more, as before. |
| c8dbb928 | Crashes of three servers of 200 MB at 4,000 requests a second, on eight cores | Holds. The longest wait was 1.2 s. |
| 73ef27f8 | Drains of two such servers, on four cores | Holds. |
| 73ef27f8 | Three such servers on four cores, which is too few: a power cut of two, and a lost rack four times | **The bound of 3 s is broken.** The forking server waited 12 s in the first, and 40 to 77 s in the others, where it was behind before any fault. The other two waited up to 11 s. |

Eight full-sized scenarios were not run, for want of cores: among them heavy writers, a slow disk, a starved gateway and a power cut of all three.

**A false alarm.** One run of the lost rack reported 56 forgotten writes. The checker reads all keys 30 s after the load ends, even if writes are still unanswered, and takes requests to act in the order of their sending. That server was 77 s behind.
The record was not kept. With the wait cut to 2 s the verdict came back for 208 keys, and each was that last read, sent before its write was answered. Judged by the times of answers, none of 393,000 requests was wrong.

## Changed tests

The sections *Witnesses*, *Later*, *Realms*, *Drains and placement* and *A larger area for carriers* of [the list](changed-tests.md) were compared with their differences, as were `await_route_via` and the gateway's new door in `security::strangers`.
No old test was run against the new code. They are as described. Four check less:

- `neighbours::a_heavy_service_keeps_to_half_*` would pass if a light service's backup were on one core, as long as another had all.
- `*_is_cut_off_keeps_its_port` leaves one case to TCP's own tests, and the default realm no longer has that protection.
- `a_fleet_is_spread_evenly_*` asks for 12 partners and not 40, which is the new design's aim.
- `the_drain_of_a_node_whose_disk_hangs_ends_though_*` keeps its bounds, but no longer reaches the relief of a primary whose hang is known.

`an_old_disk_and_an_empty_one_hold_*` has a new pause, which makes it harsher: the gateways know nothing, and its planted twin must still be caught.

## Findings

- **A forking server can collapse on full cores.** 32 processes share one mutex, at 500 requests a second. With three clusters on four cores it fell to 15 to 20 answers a second for up to 70 s, in four runs of four, even before the first fault.
  Its threaded twin on the same cores waited 1 to 8 s. Alone on those cores it waited 1.3 s. That was at 48fbbcd9. The overloaded runs above show that it still falls much further behind than a threaded server.
- **Misleading advice.** After etcd is restored to a recovery's commit, `status` says of the serving successor that its recovery waits for the gateways, and offers `forget gateway`. That command is refused for a running gateway, and `reclaim` ends the note.
