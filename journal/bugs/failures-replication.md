# Failures that the simulator found
Area: Replication

- **Problem.** Rare orders of events can stall or split a group.
- **Choice.** Search for them with many seeds of the simulator.
- **Result.** One of the bugs broke safety, and the rest cost time. Each has its fix here.

Only the last broke safety. The regression test for each is the simulator's own check, in `cargo test -p simulator` and `make simulate`; the rare ones need the latter.
Seed numbers aren't given, because any change to the code changes what a seed does.

| Symptom | Cause | Fix | Also tested by |
|---|---|---|---|
| A killed primary sometimes cost 1.5 s, not 0.3 s | Its last append arrived after the news of its death, and restored the backups' trust | Messages within 200 ms of such news don't refute it | `the_last_messages_of_a_dead_primary_do_not_delay_the_election` |
| Two voters split the vote for seconds on end (1 seed in 10,000) | After a split both waited the same fixed time, and the tie-break had been switched off by their earlier tries | A random pause after a split, and a fresh count of tries | |
| Under 10% loss a client that only listens stalled (4 in 40,000 runs of that fault alone; now none in 100,000) | The tunnel lost its bare ACK four times in a row, while the service's timer doubled | The gateway sends such an ACK twice, in two datagrams | `an_ack_that_the_service_had_to_draw_again_is_sent_twice` |
| A client stalled long after packet loss had ended | The tunnel lost its segment and the resends, and the client had backed off | The gateway sends overdue segments again | `a_segment_that_the_tunnel_lost_is_sent_again` |
| The same, for data that the server pushed | The gateway confirmed packets on receipt, then dropped them for want of a lease | It confirms only what it lets out | |
| The same, under a one-way partition | Grants came by one way while the client's bare ACKs left by a dead one | Only an answer ends a search, and ACKs from during it are sent again | |
| The same, once in 20,000 seeds, after a partial partition | The client's ACK was lost just *before* the search began, and the service had backed off | The gateway keeps each connection's last ACK, and replays it too. One that comes twice starts a search | `a_new_way_to_the_primary_gets_*`, `a_bare_ack_that_comes_twice_*` |
| The same in 18 seeds of 20,000, caused by that fix | The grant that ended a search swept the old ACKs away before they were replayed | Replay first | |
| The same, once in 100,000 seeds, when a primary could send only through a backup | Of a burst, the first hundred packets took the dead way. A gateway reports on its last 32, and older ones counted as let out | Not if they took another way than the latest | |
| A replica that had been replaced never left (1 seed in 100,000) | As a deposed primary it had an uncommitted roster, with a higher index than the one that dropped it, and took that for a later seat | A dismissal says its term | |
| A woken gateway lost its replay | It went to a relay that had left, and wasn't repeated on the direct way | Replay on every change of way | |
| No primary ever again, with all three up (1 seed in 20,000) | A rally's winner restarted before the others had its roster. It took them for a live majority; they had no vote to use | Each replica says whether it could win an election, and the rally goes ahead if none could | |
| The same, caused by that fix | A voter counted on the vote of a node that had retired | Silent nodes stop counting after 700 ms | |
| Two primaries in one term (3 seeds in 100,000) | To keep terms small I had numbered lineages by the minute. Two recoveries in one minute, with every disk wiped between them, chose the same | Seconds, counted from 2026 | |

One weakness of the simulator itself: with the wait for old leases switched off, 1,000 seeds showed no zombie output, because an old packet was rarely on its way
at the right moment. Now each gateway gets its last packet again whenever a new primary begins to release.
