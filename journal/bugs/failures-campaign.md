# Failures that the campaign found
Area: Replication

- **Problem.** Random faults under load showed resets and long stalls that no other test had.
- **Choice.** Trace each to its cause, in the system or in the checker.
- **Result.** Most are mended, each with a test. The entry lists those that were not.

**A reset, or an endless stall, after a gateway died.** One connection of eleven stalled for 8.2 s, until an isolated gateway came
back. Its client had closed its window, and the update that reopened it was lost with the gateway. The service probed, but a probe
is a bare ACK, and the primary followed up only packets with data: so it kept sending them to the dead gateway. Keep-alive probes
went the same way, and a test then showed idle connections being *reset*. Now every packet is followed up.
Test: `gateways::probes_of_idle_connections_find_the_gateway_that_is_left`.

**A lossy primary kept its place.** With 30% loss on its machine it was never silent for 200 ms at both backups at once, but its
epochs took seconds: a stall of 3.3 s, with two healthy backups standing by. Heartbeats are now numbered, and a primary is suspected
when 4 of its last 24 are missing while none of the other backup's are. Counting beats against the clock would blame a busy machine,
and without the comparison, loss everywhere would depose one primary after another. A machine that has only just mended may still be
deposed once. Test: `replica_process::a_primary_whose_machine_loses_many_packets_is_replaced`.

**A failing replica waited for its disk.** Its program was killed during a 4 s sync. On the way out it joined the disk's thread, so
the backups took over only when it had been found stuck, 1.6 s later, and the stall came to 3.1 s. It now exits without tidying up.
Test: `replica_process::a_replica_that_fails_does_not_wait_for_its_disk`.

**A primary on a slow link kept its place.** With 30 ms of jitter on each packet, or 40 ms of delay, TCP between the replicas carried
less than the service produced, for stalls of 3.0 to 4.6 s. (The harness's own delay line was starved of CPU in some of these.)
Heartbeats now say when they were sent, and a primary is suspected when 16 of its last 32 took 10 ms longer than is usual for that
link while the other backup's are prompt. A fixed limit on the round trip would depose every distant primary. A service that fills
its own link looks slow too, so a machine that was slow is no evidence against another for 30 s: that allows one failover, and no
storm. A round of 8 delay and duplication faults then had 3 failovers, and a longest stall of 0.71 s.
Test: `replica_process::a_primary_whose_link_turns_slow_or_jittery_is_replaced`.

**`run` and `status` gave up on a busy machine,** which failed two rounds as they started. Decisions were retried, but a survey had one
try of 1.5 s at the control daemons and one at the nodes. It is now retried for 10 s too, if nobody at all answers.
Test: `commands::status_outwaits_a_cluster_that_is_silent_for_a_while`.

**A primary on a jittery link was replaced only after 3 s,** because just one backup suspected it. The other had nothing to compare
with: its fellow had lost packets 2 s earlier, and at five beats a second that stayed on record for 4.8 s. The same slow memory
deposed primaries that had mended 2-3 s before. See [noticing failures](../decisions/failure-detection.md#links-that-are-bad-but-not-dead).
Tests: `a_machine_that_has_mended_is_soon_forgiven`, `replica_process::a_primary_is_replaced_when_only_what_is_sent_to_it_is_delayed`.

**A replica said that it had its vote, and it had not.** A program was killed, and 0.1 s later a backup was cut off. The restarted
replica was given a seat under a joint roster, which can't commit without that backup: so the service rightly held for 4 s, while
`status` had three voters. A replica now calls itself a backup only when the joint roster is behind it.
Test: `a_restarted_replica_is_no_backup_until_a_majority_has_let_it_in`.

**Clients were silent for 3 to 13 s after a gateway died:** see [their timers](../decisions/client-timers.md).
Tests: `gateways::clients_do_not_take_an_outage_for_the_length_of_a_round_trip`, `a_fin_that_comes_alone_ahead_of_a_gap_is_reported`.

**Stalls of 3.5 to 8.9 s under jitter or 5% loss:** see [reordering](../decisions/reordering.md).

**Seventeen needless failovers in one round,** after a clock had jumped by 300 ms and back. A beat's arrival is timed by the wall clock,
so for a while beats seemed to come early. That became the usual transit, and every later beat was late. (It had been harmless while
a delay of 200 ms made a new usual.) An arrival that can't be true, being before the socket was last read, no longer counts.
Test: `replica_process::a_clock_that_jumps_and_returns_deposes_nobody`.

**A primary with 600 ms of delay kept its place** (4.4 s), because one backup never suspected it. We didn't prove why. Reading found that
a beat which reports a full link erased what was usual for every link, so that a delay then in force became usual. It no longer does.
Test: `a_moment_with_a_full_link_does_not_make_a_delay_usual`.

**Serving again took 3.1 s after a one-way partition of 10 s.** The end that dials had heard its peers all along, so nothing told it to
try again, and its dials were 4 s apart by then. Dials that not even the peer's kernel answers now stay 1 s apart.
Test: `lagging::a_link_is_dialled_soon_after_a_long_one_way_partition`.

## Not fixed

- **A client's backoff, after both gateways were out** (3.35 s while servable, in 1 of 3 rounds of
  `--seed 1 --faults 24 --faults-per-round 8 --services 1 --programs redis --only gateway`, which did not reproduce the stall above).
  One gateway was paused and the other killed, so for 3.3 s there was none. A client sent its request again after 0.2, 0.7, 1.5 and
  3.2 s, all to the dead one, and next after 6.5 s. The service had never seen those bytes, so it had nothing to acknowledge or
  replay. [Nothing safe](../decisions/client-timers.md) makes Linux send sooner.
- **Redis's saving child took 13 to 33 s** with 200 MB at 4,000 requests/s, on eight cores shared with a whole cluster. It keeps
  open the connections that Redis closes meanwhile, as on Linux, so their ends came that late. No fault was involved.
- **Stalls of 3 to 15 s on a host with no CPU to spare** (over 90% CPU pressure), most with no fault on the service's machines. Epochs kept
  committing, at 5 to 100 a second, and the program crawled. Most were in the programs that fork: the Python store, and Redis, whose
  saving child kept a closed connection open for 5.9 s.

## In the checker

It counted a primary that listed only itself as a voter, after both backups had restarted, as a majority, and so reported a rightful
hold as a stall. A majority is now at least two. Test: `a_primary_that_lists_only_itself_as_a_voter_is_no_majority`.

A slow disk's fault was recorded as over when new syncs were fast again, although one of 4 s might have just begun. The fault is
as it was, and so is the checker; the record now ends it when the last slow sync has returned.

A replica "failed for no reason" when the campaign had killed its program while it was stopped for 10 s: it could notice only on waking,
and the checker looked back 2 s. Test: `a_program_killed_beside_a_stopped_replica_explains_its_failure_on_waking_and_no_later`.
