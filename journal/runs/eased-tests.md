# Did the eased tests hide faults?
Area: Independent checks

**In short.** An independent verdict on each test that was made to check less.

An independent check of the [changed tests](changed-tests.md), by a model. Its verdicts are model-labelled, of f85fa98d, and from reading only: no test was run. "Diff" means that the test's body was compared with its body at 7ba0775 (or at its first appearance). "Journal" means that the verdict rests on the journal's account alone.

## The change hid a fault, or a fault is still there

| Test | Read | Verdict |
|---|---|---|
| `a_request_that_its_client_has_given_up_*` | diff | **Hid a loss** ([overtaken requests](../bugs/overtaken-request.md)). `old_bytes::no_abandoned_request_follows_*` demands it again, for a pause, a drain and a crash. One case stays open and marked (`stale::no_aborted_request_goes_in_behind_*`). |
| `scrub::a_write_that_tracking_missed_*` | diff, planted bug | **Weakening the planted bug hid a fault:** an adoption dropped a missed first write. That is mended, with its own test, and the page is forgotten again. The bug still strikes only in a cut (`is_missed` needs `is_collecting`), because outside one the write is lost before the scrub comes. So the test shows only that the scrub finds misses whose window stays open. |
| `lagging::*_beside_a_slow_disk_*::full_size` | diff, journal | **Hides a stall.** The body is the same, but its 3 failures of 19 were real waits of 3.1 to 3.5 s, and only its surroundings changed. It takes three faults at once. No marked test has it, and the known issue of 400 ms flushes is another scene. |
| `a_woken_gateway_*`, `a_gateway_vouches_in_time_*` | diff, journal | Not eased: the bodies are the same. Their 3.4 to 5.3 s beside eight busy loops (4 of 4) are real stalls, and I found no fix for them. |
| `datagrams_leave_a_gateway_*` | diff | **A marked bug became a passing test of the opposite.** The old demand could not be met as written, since its bench gives no sign of the lost link. But `datagrams_keep_their_gateway_*` does not replace it: it has no gateway that sees its own link down and gives up such datagrams. It has since been put back, marked, on a real cluster. |
| `a_gateway_that_claims_a_lease_*` | diff, journal | **A marked test was deleted while its behaviour stays.** Keeping the wait is well argued: the fix that was built lost answers. But by the journal nothing tests that `recover` names that gateway, or that `revoke` ends the wait. `the_one_gateway_that_claims_a_lease_*` has since been added for both. |
| `unaware_gateways::*_old_majority_*` | diff | Hides no loss: the counter must still go on from 15. It gives up availability on purpose (`forget gateway`, and a healed network), and the journal says so. |

## No fault hidden, but something is no longer guarded

| Test | Read | Verdict |
|---|---|---|
| `the_first_open_of_a_huge_system_file_*` | diff, journal | Its file was 2 GB of zeros, which the product now stores as holes. It has since been [given other bytes](../bugs/large-base-file-floods-the-disk.md). |
| `a_base_file_that_the_machine_has_lost_too_does_not_hold_two_replicas_in_memory_mode` | diff, journal | The same body, whose premise is gone: the store still has the file. Taking back epochs in `memory` mode is left to the unit test `a_former_primary_takes_back_*`. |
| `the_drain_of_a_node_whose_disk_hangs_ends_though_*` | diff | For a primary it is stricter than at 7ba0775: 45 s, and 3 s after the move or the known hang. Its twin for a backup lost the 45 s for the command, and that wait is marked. The relief of a primary whose hang is known is no longer reached. |
| The simulator's old seeds | `seeds`, journal | They no longer replay their runs, so those bugs could return unseen. The oracle's further hold (two copies, one ruined) is right: no majority is left. |
| Disks in memory | journal | The disk is slower in the median, but has no stall over 0.2 s, where the real one had 1.3 s. The entry traces none of the three failed runs to the disk, so it is not shown that they were no faults. It hides stalls of the `lagging` kind; I see no way in which it hides a loss. |
| `restarts::beside_a_dead_machine_*` | diff | Fair: the old test let one wait span two losses of the majority. The first twin counts the restart in the 3 s. The second forgives a request anew at each of four restarts, so one could starve for about 12 s unseen. |
| `HangGuard` | journal | Fair for hangs. A lost wake-up that a timer mends passes now, since a run may sleep without limit between steps. Lost wake-ups are a known kind. |

## The test was wrong, or the product was mended

| Test | Read | Verdict |
|---|---|---|
| `scale::a_file_that_many_services_share_*` | diff | Never eased. The product was wrong, and is mended. |
| `file_systems::a_running_replica_gets_new_base_files_*` | diff, 7dbcdde0 | The test was wrong: it ran two services on a disk with room for one. No assertion is about room. |
| `a_gateway_that_reaches_no_node_*`; the flapping gateway | diff, journal | Not eased; one has a further assertion. It has had 64 connections since 7ba0775, which also masks any cause that needs few of them; chance explains 1 run of 256, not the two that failed. The flap was mended in the product. |
| `a_rack_that_flaps_*` | diff | It follows an intended change (stand-ins after 2 s). Seats must return, and later flaps may copy nothing. The first flap's moves have no upper bound, and `--settle=10m` leaves flaps beside balancing untested here. |
| Polls of `fleet()`; CPython's `test_epoll` | journal | Fair. The poll keeps its deadline, and the run without restores keeps its clock. |
| `make conformance` | journal | Not eased. `mq_timedsend.5-1` has a plausible race of its own. The asyncio case's two silent minutes are **unexplained**, and signals to the wrong thread could cause just that. |

## Tests that changed with later fixes

Further independent checks, by models, read these.

| Test | Verdict |
|---|---|
| Those in `old_disks` and `recoveries` that delete gateways' positions | As strict: that restores their premise. |
| The unreadable list of revoked names, in `wire` | Stricter on flipped bits. It doesn't check that a live list outlasts damage to its file. |
| An unconfirmed removal, in `placement/tests/leaving.rs` | Looser: it ends after ten graces and not one. That is the fix's cost. |
| `a_peer_whose_answers_are_as_slow_*` | Rightly changed, since it demanded the bug. Its guarantee for a slow gateway's clients has no equal replacement, and is [partly lost](../bugs/overtaken-request.md). |
| The simulator's oracle, for a gateway's keep-alives | As strict for all that it judged before. A keep-alive's ACK may be up to 7 too high unnoticed. |
| `two_disks_whose_syncs_take_three_seconds_*` | Stricter, but it passes with times that still fail on real daemons. |
| `the_last_backup_before_a_slow_loop_*` | Stricter. It had demanded the bug. |
| `files::a_copy_out_is_streamed_*`, and those in `life::updates` that find the first process | As strict. |
| `two_stolen_keys_and_a_lost_etcd_*` | Stricter for its case, but nothing checks any more that `reclaim` leaves a removed service's files in `kept/ID`. |
| `a_command_overtakes_nothing_*` | The same assertions, but it no longer goes through the code that lets waiting input in before a command. |
