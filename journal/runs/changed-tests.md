# Changed and deleted tests
Area: Tests and upkeep

**In short.** An independent check by a model of whether each is as strict as before.

A test may be replaced only by one as strict, and that needs an independent check. This is that check, by a model that wrote none of these changes. Another model checked [the last section](#replication-and-the-simulator).

**Method.** A script compared every test function, and every helper under a `tests` folder, between 2324d169 and 10d00390, and found 221 differences. Each difference was read, and so were the changes to the test programs.
No old test was run against the new code. Where a test was deleted, its successor's body was read only where a row says *read*; the others are judged by their names and their authors' journal entries.

## Weaker than before

| Test | What is no longer checked | Why |
|---|---|---|
| `unaware_gateways::a_gateway_that_returns_with_the_old_majority_*` | That the client is *served* through that gateway while it has no etcd. The network now heals as soon as the gateway has the successor's record. An answer of the old group before that still fails. | A real loss of availability: the gateway must now be forgotten first, and no primary answers through a forgotten one. |
| `a_request_that_its_client_has_given_up_is_not_replayed`, `an_answer_that_the_client_has_dropped_*` (marked) | The opposite is now asserted, in the first case for a failover. | A new rule, and a stated limit. |
| `a_stored_program_of_each_known_state_version_*` (read) | The newest state version has no fixture until it is released. | It may still change. Whoever releases it must raise `NEWEST_RELEASED`. |
| Sandbox tests with `HangGuard` | Time spent waiting for a core no longer counts, and a run that takes steps has no limit on the wall clock, only 120 s of CPU time. | Intended: they guard against hangs. |
| CPython's `test_epoll.test_control_and_wait`, only beside restores | That a poll returns within 10 ms. Its events must be ready beforehand, and the other runs keep the clock. | It timed our own restores. |
| Polls of `fleet()` | An error of etcd inside a poll. | Intended. Outside a poll it still fails. |
| All cluster tests but `shipped::*` and one of `power` | The real disk. Whether the one in memory is as harsh rests on its author's measurements, which were not repeated. | Intended. |

## As strict, with a new expectation

| Tests | Verdict |
|---|---|
| `updates::*` and `unasked::*` on written files, links and databases (read) | What was silently kept is now refused first. The same contents are asserted afterwards. |
| `a_very_long_path_*`, `mariadb_starts_*` (read) | A command that can't run is refused before the update. The failed start and its undo are still tested with another command. |
| `namesakes::*` (read) | The new service must be read where a refusal was asked. The old one is never read, and the refusals moved to true conflicts. |
| `restarts::beside_a_dead_machine_the_other_*` (read) | One test waits out the backlog and declares no outage. Its twin keeps the old timing. Only one wait across two losses of the majority passes now. |
| `the_old_majority_answers_nobody_*`, `a_pair_can_not_pose_as_the_service_through_a_gateway_that_was_off_when_the_recovery_began` (read) | Stricter: no etcd, no mark, and no answer of the successor may be lost. A gateway can no longer miss a recovery. |
| `false_starts::*`, `exports::*_was_cut_short_*`, `an_order_to_recover_waits_*`, `a_lone_copy_gets_*`; `a_launch_that_runs_out_*` (read) | They tested calls and states that are gone. Each fault has a successor. |
| Old bytes in `gateway` and `tcp`; `*_stays_ahead_of_its_successor` (read) | Each case has a successor under the new rule. |
| `unaware_gateways::a_gateway_without_etcd_leaves_*`, `*_lacks_one_service_*` | The same assertions, on the one kind of service that such a gateway still can't learn. |
| Sizes, `eight_nodes_*`, `a_long_list_*`, `the_first_machines_settings_*` | Successors cover the same bounds. `trees` tests the file that turns private. |

## Stricter

- **No longer marked:** `request-before-a-reset`, `script-in-the-background`, `update-to-a-link`, `update-keeps-a-files-time`, `repeated-apply`, `update-mixes-a-database`, `throttled-time-is-charged`, `address-of-an-unheard-service`,
  `removed-namesake`, `unaware-gateway`, `late-system-file`, `unexplained-stalls`, `young-java` and `late-second-load`.
- **Marks on stalls** now name their fault's time and a sign of the cause. No bound has grown.
- Many cluster tests have two or three cores where they had four. That is harsher for waits, though fewer threads race.
- `a_signature_holds_*`, `a_stray_write_*`, `racing::*` and `a_client_goes_on_soon_*` assert more.

The rest only follow a renamed type, file or flag, such as `--allow-restart` and `records.json`.

## Witnesses

`a_gateway_holds_a_service_only_with_what_a_primary_has_said` first lets a due announcement go out, since that now has requests to record of its own. Its assertions are the same. The imitated gateway of `restart_tests` sets the new field `is_listed`.
The model `fence` has its old bounds and one more.
`an_old_disk_and_an_empty_one_hold_*` restarts its gateways 0.1 s later. In one setup the primary's last message reached a new gateway, and the service held for that one's word, not for the disks. The assertion is the same.

## Replication and the simulator

[Their author's list](../decisions/no-timelines.md#tests-that-were-replaced) was checked against the gateway's tests, `restart_tests`, `seeds`, the oracle and the endings. The new scripts of recoveries were judged by their names only.
The ported tests, `endless-election` and `recover_in_vain` are as strict. These are not:

- The regression seeds no longer replay their runs, so they guard nothing in particular.
- A successor with two copies may hold when one disk is ruined, which the oracle used to refuse.
- `a_gateway_that_claims_a_lease_*` is gone. `recoveries::the_one_gateway_that_claims_a_lease_*` tests that limit and its remedy.
- No test has the ids of builds before the last release. A seat that still had one would make its disk count as lost, so the service would hold rather than answer wrongly.

## Later

| Test | Change | Why it is as strict |
|---|---|---|
| `insiders::a_node_without_a_replica_*` | Its forged heartbeat has the message's new field. | It asserts that the forgery decodes, and that had failed. |
| `power::an_exited_service_keeps_*` | It waits past the `holding` of a new term. | It had read `status` between the election and the restore. Any other state than `exited` with status 4 still fails it, and so does a hold that lasts. |
| `usage::tests`, in `budget` | A heavy program has two bulky periods. | One burst is no longer meant to count. Each light period is now tried twice running. |
| `neighbours::a_heavy_service_keeps_to_half_*` | The light service's primary may be on one core. | That is its home. Its backups must still have all four, and two still fails. |


## Realms

| Test | Change |
|---|---|
| `replica/tests/routing.rs` | The scope "unknown" is gone. Its cases run with two named realms, and the shared cases also with one named realm. A silent client is no longer tried through another realm, and that is asserted. |
| `calls_leave_a_gateway_*`, `a_peer_may_reset_when_its_gateway_is_gone` | No longer marked. They use the default realm, as before. |
| `a_peer_may_reset_through_another_gateway_though_*`, `no_reset_is_believed_that_*` | They tested the proof by a reset's number. `a_peer_that_has_lost_its_end_*` has the first for one realm, and `no_reset_is_believed_from_another_realm` the second. |
| `a_new_primary_learns_that_*`, `a_reset_through_another_gateway_*` | Moved from the table of routes to a whole replica. The first is no longer marked, and its reset comes when the 1.5 s are over. |
| `*_is_cut_off_keeps_its_port` | Also runs with private realms, as strictly as before. Between named realms, if no gateway remembers the connection, the other machine's reset now reaches TCP with its own realm, which `tcp`'s `provenance::*` show to be ignored. |
| `datagrams_leave_a_gateway_*` | It was marked, and no design can pass it. `datagrams_keep_their_gateway_*` asserts the limit. |
| `a_new_primary_seeks_the_gateway_that_may_*` | Gone with its search, since any gateway now lets an answer out. `subscribers::*` cover that on real daemons. |
| `a_service_answers_a_datagram_only_*` | The same cases, moved from `gateway` to `replica-process`. |
| `a_narrower_connect_to_*`, `a_subscriber_goes_on_hearing_*` | No longer marked. The second also kills the primary. |

## Drains and placement

Listed by their author.

| Test | Change | Why |
|---|---|---|
| `drains::a_successor_with_a_slow_disk_*` | The slow node is the backup that is named first, and it is slow from the start. | A drain no longer names a successor when it places the newcomer. |
| `drains::while_handing_over::*` | The backups are drained too until the newcomer is placed, so that the primary goes the old way. `while_vacating::*` has the same deaths on the new way. | The same. |
| `the_drain_of_a_node_whose_disk_hangs_ends_though_*` | The 3 s for the command count from when the hang is known, if that is later than the move. The 45 s for the whole stay. It no longer reaches the relief of a primary whose hang is known. | It took the move to come after the hang is known, as it did. The primary now leaves within a second. |
| `a_leaving_replica_is_kept_until_*` | The primary has moved before the replica is replaced. | The same. |
| `a_fleet_is_spread_evenly_*` | A node needs 12 partners, and not 40. `few_pairs_of_nodes_*` bounds them from above. | Copysets. |
| `repairs_go_before_drains_and_are_rationed`, `even_a_new_controller_*` | Twice the services. A node may receive five repairs, where it took part in four. No drain's copy may begin beside them. | One wave. |

## A larger area for carriers

`escapes.h`, `wrecks.c` and `reckless.c` know where the kernel lies from the gs base, and where its requests are. Those two numbers moved with the layout. What the tests do and assert is the same.

## Routing

| Test | Change |
|---|---|
| `await_route_via`, in the harness | It compares the route with all gateways, and waits until a returning one is no longer held down. |
| `security::strangers` | It tries one more door, UDP 7411. |

## A rack that flaps

`scale::a_rack_that_flaps_*` now waits until the returned nodes have reported to etcd. `status` asks nodes directly, so the test had killed one again before its first report. The controller saw one absence of 8.4 s, past its grace of 8, and rightly replaced it. Faults, load and assertions are the same.

## A successor that starts late

The simulator's oracle failed a successor's first promotion if any packet had got out since its copy was taken. In seed 830007741 of `lost-etcd` those packets were its own successor's: it had been cut off before it ever ran, was replaced, and then started out of touch.
The oracle now counts the packets of earlier services, which are the ones that the copy can lack. Any packet that a replaced service gets out still fails the run.

## Rounds

| Test | Change | Why |
|---|---|---|
| `neighbours::a_busy_primary_has_a_core_of_its_own_*` | No crowd is needed for a home, and the program's processes must keep all cores. | [The rule changed](../decisions/rounds.md). |
| The budget's `service.rs` | Those that cut one epoch give the program a request first. The test of an interval that follows the commit's time is replaced by one that it doesn't. | A cut now follows an intake, and the period follows the machine's load. |

## A process that gets no core

The watchdog no longer suspects such a process after 10 s: its backups do, if their machines have cores. So `a_process_that_is_short_of_a_core_*` now expects it to stay busy, and
`a_process_that_gets_no_core_is_given_up_within_the_promised_stall`, which was marked as failing, runs the watchdog with three detectors and demands both backups' suspicion within 2.5 s.
`detector`'s `nodes` now steps by 10 ms, and the simulator's odd seeds have pulses. Their assertions are the same.

## 32-bit programs

| Test | Change | Why |
|---|---|---|
| `unlike::what_cannot_be_replicated_is_refused_*` | The program that is refused is for x32. | One for i386 now runs. |
| Two checks of `EFAULT`, for `stat` and `timerfd_settime` | They make the call themselves. | The 32-bit glibc follows the pointer itself. |
| Others in `tests/syscalls` | Sizes and registers depend on the word size. Three cases are built only for x86-64. | They are also built with `-m32`. What the 64-bit builds demand is the same. |

## From 784eac81 on

Each difference was read by a model that had not made it. A test is as strict as before unless its row says otherwise.

| Test | Change | Verdict |
|---|---|---|
| `file_systems::a_running_replica_gets_new_base_files_*` | Its disk has 400 MB, and not 200. | Its two services fitted only until the first one's use was reported. The damage, the steps and the assertions are the same, and none is about room. |
| `backups::*_sends_not_even_an_ack_*` | Its assertions moved into `assert_silent`. | Every line is the same. |
| The simulator, for five replicas and pulses | A group's size came from the placement under test, and odd seeds got pulses. | **Both were weaker:** four members could pass for protected, and six kept seeds no longer ran as they were found. 1f67241e undoes the first, and runs each kept seed both ways. The mode `changing` still demands only two copies at a release, and no recovery runs with five. |
| `known_bug` | It looks for a bug's link in `docs/reference/known-issues.md`. | The list moved there. |
| `open_bugs::a_selector_that_is_read_and_loaded_again_*` | It is replaced by a test of the narrower bug that is left. | The mended case is now asserted in `i386/segments.c`, to which the other test of segments moved. |
| `scale::a_rack_that_flaps_*` | The first flap must cause copies, and the later two none. Moves for balance are put off. | **It allows what it forbade,** since stand-ins are now meant to begin after 2 s. All seats must still return after each flap, and now nothing may be left leaving. |
| `neighbours::a_busy_primary_has_a_core_of_its_own_*` | It has its spinning threads again. | Stricter. |
| `segments::a_user_timeout_ends_*`, in `tcp` | It asserts what it had marked as a known bug. | Stricter. |
| `security::doors`, `security::front` | They know the viewer's role. | Two doors admit it, as they should. `a_viewer_changes_nothing_*` checks what it gets there. |
| `routing::a_gateway_that_is_cut_off_with_its_rack_*`, `unlogged::*` | A few lines moved into helpers. | The same faults and assertions. |
| `detector`'s `nodes` | It counts the new verdict `Starved` as a suspicion, and can host further services. | That verdict was `Suspected` before, and still starts an election. |
| `life::updates::an_apply_that_has_failed_*`, `an_apply_*_takes_down_no_more_*` | `update` now makes the failed service, since `apply` undoes its own. | The refusals are the same. The first also demands that the second service's log is empty. |
| Seven calls of `apply` | They pass `--healthy-for 0`. | They only don't wait for the new default of 10 s. |
| `operating::seeing::logs_reach_the_journal_*` | It picks its victim later. 4e2397d2 also let repeats and disorder pass. | **That was weaker,** and ad10be0e undoes it. |

The planted bug of `scrub::a_write_that_tracking_missed_*` now strikes only in a cut. A page that it skips is forgotten, as before, so only the scrub can find it. The test is unchanged; [its rare failure was the product's](../bugs/adoption-hid-a-missed-write.md).

**With the verdict *stuck*.** `replica`'s `*_stays_for_a_voter_that_its_disk_*` gives that verdict, as a daemon now does, and asserts what it had marked as a known bug. The watchdog's tests expect it where they expected `Suspected`, at the same times.

**The simulator's `outgrow_a_record`** waits 10 ms before it restarts the second gateway, [so that this one does forget](../decisions/tail-of-a-full-machine.md#a-script-that-lost-its-premise). Its seeds and assertions are unchanged.

## Since e60a4401

An independent check read each difference, also those of the two paragraphs above. No old test was run against the new code. None is weaker, but for what went with a deleted feature.

| Test | Change | Verdict |
|---|---|---|
| `scrub::a_write_that_tracking_missed_*` | Its planted bug forgets the page again. | Stricter than at e60a4401. |
| `*_stays_for_a_voter_that_its_disk_*`, the watchdog's tests | They have the verdict *stuck*. | Stricter: the mark is gone, and a dead machine must still not be waited for. |
| The simulator's `outgrow_a_record` | A gateway restarts 10 ms later. | As strict. It makes sure that this gateway forgets, which is the script's premise. The assertions are the same. |
| `delivery`'s `copies_die_out_*` | It shares a bench with new tests, whose steps are 1 ms and not 10. | The same load and bounds. |
| `connections_that_keep_losing_their_way_*` | It became `a_jammed_gateway_gets_few_copies_*`. | The bound of 600 stays, beside new ones. Its gateways now let nothing out, so searches are no longer counted where they are only late. |
| `the_link_that_a_failover_needs_*` | It tries three verdicts. | Stricter. |
| `segments.c`, `a_local_selector_*` | They turn `modify_ldt` on first. | The same assertions. A new test has the refusal. |
| `image`'s `costs` and `model` | They no longer choose whole pages. | That encoding is deleted. |
| `a_new_primary_sees_that_a_close_waits_*` | Its loop is a helper. | The same. |
| The conformance suites | They start with default signals. | Only what they inherit from the caller's shell changed. |

**`scale::a_small_fleet_outlives_*` failed once,** because its benchmark counted no unprotected service after a rack's loss. It looked every 2 s, one `status` took 3.2 s beside etcd's dead leader, and repairs begin after 2 s.
The benchmark now also counts in the wait that begins with the fault. The test is unchanged.

`open_bugs::a_recovery_drops_the_unread_input_*` failed in a whole run: the input was dropped, and the successor went on failing.
We infer that a cut came between the program's `read` and its failure, so that the input was no longer unread. That case is documented, and needs a `restart`. It was not reproduced.
The program now only peeks at the input, and fails only in the sandbox in which it saw it. The test's steps and assertions are the same, and input that is not dropped still fails every successor.

**An independent check read those last two changes,** and ran neither. The second is as strict: input that is not dropped is seen again by each successor, and ends it.
The first keeps its assertions, but **that one figure proves less.** The benchmark knows which machines it has killed, so the count no longer depends on `status` calling a service unprotected.

**`no_escape_by::forging_a_memory_error` finds our signal handler by its first instructions,** which changed when it came to [keep the ID flag](../bugs/lost-register-bits.md). It looks for the new ones, and demands the same. An independent check found it as strict.

## Salvage

`a_folder_with_a_damaged_page_is_not_offered_for_salvage` now removes the log before its last assertion, which is unchanged. Its log still had every page as it was written,
and salvage now [goes on from that](../bugs/salvage-gives-up.md). An independent check found that narrower, so it now also demands the right bytes while the log is there.

`a_log_is_salvaged_as_far_as_its_damage` wrote only even indexes, which no replica does, and salvage now ends at a gap. It writes the odd ones too, and demands all entries before the same damage. An independent check, by a model, found it as strict.
and salvage now [goes on from that](../bugs/salvage-gives-up.md). This change has had no independent check yet.

## Gateways that declare no realm

| Test | Change |
|---|---|
| `a_peer_may_reset_when_its_gateway_is_gone` | It asserted, for the default, the very steps by which [another machine ends a connection](../bugs/twin-ends-a-connection.md). It now declares the shared realm. For the default, `twins::a_machine_that_has_no_such_connection_*` asserts the opposite, and `twins::a_rebooted_peer_*` keeps the old demand, marked. |
| Tests of `replica` and `delivery` that named the shared realm, the simulator's shared gateways, and local clusters | They declare that realm, which had been the default. Their steps and assertions are the same. |
| `other_datagrams_go_the_way_*` | It runs with the default as well. |

`old_bytes::no_abandoned_request_follows_*` demands again what `a_request_that_its_client_has_given_up_is_not_replayed` did, for a failover too. It asks the program, since a gateway must replay what nothing has overtaken, and only the primary can tell.

`segments::the_receive_buffer_*`, in `tcp`, asserted [a first buffer of 64 kB](../bugs/small-first-buffer.md). Both assert exact sizes as before, from 128 kB.

`a_call_fails_for_want_of_a_route_only_*`, in `replica`, expected a call to fail [while the second gateway was only silent](../bugs/one-gateways-refusal.md). That gateway now refuses too, and the results are the same. `no_call_fails_while_*` has the silent case.

**An independent check, by a model, judged these changes.**

| Test | Verdict |
|---|---|
| `a_peer_may_reset_*` | **Weaker:** the default's demand is now an expected failure. |
| The tests, the simulator and the local clusters that declare the realm | The same assertions, but **they no longer cover the default.** |
| `other_datagrams_*` | Stricter. |
| `old_bytes::no_abandoned_request_follows_*`, `segments::the_receive_buffer_*`, `a_call_fails_for_want_of_a_route_only_*` | As strict. |

## Pages that a copy has twice

`pages_that_only_a_copy_has_twice_do_not_count`, in the sandbox's tests, now starts its program in state version 2. Later versions send each page once, so their copy would not exceed the limit, as the test requires.

**An independent check, by a model, read that change,** and did not run it. It is as strict about what it is named for: the program, the limit and both assertions are the same, and the first still proves that the copy is over the limit.
But it no longer covers the newest version. It doesn't show that this program, restored from a copy of that version, stays within its limit.

## Removals, updates and a new etcd

No independent check has judged these yet.

| Test | Change |
|---|---|
| `two_empty_etcd_members_*` | It was expected to fail, and asked that two empty members never begin. They may now, and it asks that the third stays a stranger until it rejoins. |
| `a_removal_that_is_never_confirmed_*`, in `control` | The controller must wait for ten graces, and not one. |
| `an_update_leaves_tables_that_are_only_read_*`, `a_rollouts_undo_brings_back_a_setting_*` | They are no longer expected to fail. |
| The tests in `retention.rs` | Their backups say that the program ran, as all new ones do. |
| The simulator's gateways | Every packet was judged by the epoch written in it, and a [gateway's keep-alive](../bugs/restore-leaves-clients-waiting.md) has none. That must now acknowledge no more than the same gateway had let out. |

`unaware_gateways::a_new_service_is_reached_*` failed once under load, when `run` was refused. By its logs it had cut the gateway off before that had answered the roll call, so it now waits for that. Its limits are the same. The change has had no independent check.

## Restored threads, and the epoch that follows traffic

**An independent check, by a model, judged these changes.** It ran the first two tests, and only read the others.

| Test | Verdict |
|---|---|
| `restoring::restored_threads_do_not_each_wait_*` | As strict about its subject, with a bound of 100 in place of 250. In five runs the count was taken after all threads had ended, and was 17 to 19. Page-ins after the first cut are no longer bounded, but [those are not the restore's](../bugs/counted-adoptions.md). |
| `old_bytes::*_stands_still_until_it_is_replaced` | As strict. The new pause keeps its case, a request to a program whose stop nobody has noticed. It hides no failure: three runs without the pause passed. |
| `life::out_of_touch::a_removal_that_comes_with_a_handover_*` | **Weaker,** with the same assertion. [A later epoch](../bugs/timer-starts-over.md) now has the end of its handshake, so it would pass if [a stop overtook the replay](../bugs/stop-before-the-replay.md). No other test of that order was found. |
| `life::out_of_touch::a_primary_without_etcd_*` | As strict. Its Redis accepts at once, and each accept had an epoch already. |
| `old_bytes::datagrams_that_nothing_answers_*` | It checks the same promise, but is **weaker** as a test of the replay: its datagram is in an epoch long before the fault. One from the last half second is left to `a_successor_gets_*_datagrams_*`, in `replica`. |

## A service that goes live only with its files

`base_files::only_a_replica_that_has_the_programs_files_*` failed once with two fresh starts. By its logs, a backup had got the files just after the pause, and won an election, which is allowed.
Since 5461d2be nothing launches before each member has the files, and the test asserts that. It then passed 20 of 20.

An independent check, by a model, judged it **weaker** for its first purpose. Its pause now hits a pending service, so it would pass without the `cannot_launch` guard, which still matters under the control daemons of e60a440. It should also assert that no backup is elected.

## The last open losses, and a balance that is not promised

**An independent check, by a model, read these changes.** It took no fix out to see a test fail.

| Test | Verdict |
|---|---|
| The simulator's check of last requests, which waits up to 3 s | As strict. It waits only where it would have failed, and a client that has sent a reset never sends that request again. So a lost one still fails, and no time is promised for one. |
| `a_primary_that_ignores_old_leases_is_caught`, whose bug now lifts two waits | **Weaker by itself.** It no longer shows that drawn seeds notice a missing fence, and they hardly would. `a_holder_that_is_silent_is_waited_out` would pass without one too. The fence rests on `a_holder_with_a_long_lease_is_waited_out`, whose 750 ms exceed any wait for a replay, and on the model `fence`. |
| Five tests in `ingress` that wait for another round trip | As strict about order and staleness, and the rewritten one has four cases for one. In all five the question goes unanswered, so none shows that an answer to it leaves a stale request stale. |
| `whichever_blocks_of_a_write_land_*` | Stricter. It still tries every subset, and must now keep a batch that lacks two blocks. |
| `damage_to_a_synced_batch_is_mended_*` | As strict. The next write must stay torn, and the demand on the synced one is the same. |
| `a_segment_that_is_kept_back_already_*`, without its stranger | The assertion demanded the bug, and a bare SYN must still pass at once. But **the gateway is a little weaker in a flood** of other segments while it is behind. Those now count as a sixteenth of a packet, so a turn takes up to 4,096 in place of 256, and answers get fewer turns. Memory stays bounded, and one real connection could do this before. It was not measured. |
| `drains::drain_each_in_turn`, which needs even primaries only if none has moved | As strict about drains: its load, faults and verdicts are the same. **Weaker as a test of placement,** since one handover, even by balance, excuses any spread. That is left to `a_fleet_is_spread_evenly_*`, in `control`. |

The same check changed the echo that `timestamps::*`, in `tcp`, expect, along with [the product](checks-of-timestamps.md#an-echo-that-was-held). Nobody else has judged that.
