# Failures in drains and at the ports
Area: Commands and control

- **Problem.** Drains stuck behind a slow disk or a primary without etcd, and a rack's return moved replicas twice.
- **Choice.** Try successors in turn, let backups pass on the controller's wishes, and move replicas only to the emptiest nodes.
- **Result.** Each is mended. The entry names the tests.

**A slow disk on the successor stopped a drain for good** (found by a test). With `slow 250` on the chosen successor, a
drain was not done after 90 s; in an earlier run it got through by luck after about 20 s. A primary refuses epochs for
at most 200 ms while its successor stores the last one, and it always chose the same successor, so clients also
stalled for 200 ms every 1.2 s. A leaving primary now tries its successors in turn, and a handover that is only for
balance waits twice as long after each failure. If every successor needs more than 200 ms, the drain still waits.
Test: `a_successor_with_a_slow_disk_does_not_hold_up_a_drain`.

**A primary that had lost only etcd froze its service's placement** (found by a drain test on a busy machine, where the
source's lease ran out before the drain was recorded). Only a primary reports on its group, so the controller saw no
majority, and would neither drain the service nor replace a dead backup. It now asks for a handover to a backup that
still follows that primary, and the backup passes the wish on. The new test then showed that the silent node must also
count towards the majority, on the new primary's word.
Test: `a_service_whose_primary_has_lost_etcd_is_still_protected_again`.

**`status` and `nodes` showed live nodes as down** (found by the drain tests, with the machine's processors 85% stalled).
A node had 0.6 s to answer. It now has 1.5 s, which is also how long `status` takes just after a node has died.

The rest were found by reading the code, while listing what each port should refuse. Their tests came with the fixes.

**Any node's certificate could take any service.** A replica took a placement from, and sent its image to, any node. A
gateway took any node's word for any service's term, so one datagram would have fenced a service off until the gateway
restarted. Both now go by the service's placement. Test: `a_node_without_a_replica_can_neither_forge_a_term_nor_join_nor_copy`.

The first form of that fix would have put etcd on the path of a request: a gateway that has lost etcd has an old
placement, and would have refused a service that had moved since. It now checks only while its table is current.
Going by its etcd lease for that, clients stalled for 2.6 s; it now probes etcd four times a second.
Test: `gateways_that_have_lost_etcd_follow_a_service_to_nodes_that_they_never_heard_of`.

**Any certificate could rewrite all of etcd,** a gateway's included. etcd now has rights for each role. They go by role
and not by machine, since a user for each machine would make `issue` depend on a running etcd.
Test: `etcd_confines_each_holder_to_its_own_keys`.

**A gateway's health port kept silent connections for ever,** and no count of rejections could be read from outside a
process. Test: `every_port_turns_strangers_away_and_counts_them`.

**A list of files had to fit one etcd value,** and was written again with each placement. It is now a blob like the files
themselves. Test: `a_list_of_files_too_long_for_etcd_reaches_every_replica`.

**Votes and leases queued behind epochs** on a link that was behind. They now overtake all but the frame that is being
sent and what the socket already holds. Test: `a_frame_overtakes_bulk_that_is_waiting_and_no_other`.

## At the size of a fleet

**`status` showed 2,089 services as unprotected** for a moment after etcd's paused leader woke. It revokes the leases that it thinks are overdue, and the
nodes' reports went with them until each had noticed. Control daemons now keep a node's reports for 2 s after its lease, and the grace is 2 s shorter.
Test: `etcds_leader_wakes_from_a_pause_and_no_node_is_taken_for_down`.

**A node fetched a shared file once for each source** (found by reading). Its 16 backups of one program have 16 primaries. A fetch now waits for another
of the same files, unless that has stalled. The test then found that a founder also fetched what `apply` was about to send it, so `apply` sends files first.
Test: `a_file_that_many_services_share_is_stored_once_on_each_node_and_not_sent_for_each`.

**A service with no room for a third copy said only "no word from n4".** The controller now records what rules the nodes out, and `status` shows it.
Test: `services_that_find_no_room_stay_degraded_say_why_and_fill_no_node`.

**A rack's return moved replicas twice,** and handed over 259 primaries where 56 would do: replicas went to whichever node was free, and primaries went first.
Now only nodes above the mean give, backups first, and only to the emptiest. In the planner's test 913 repairs are undone by 1,044 moves; with
the rule about the mean left out it took 1,205.
