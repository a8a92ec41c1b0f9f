# After a series of outages, a client's own TCP holds its requests back
Area: TCP and gateways

- **Found by** `power::in_disk_mode_a_power_cut_of_the_whole_site_is_only_a_stall`, which cuts the power twenty times in 40 s, half of the time the gateways' too.
  It failed in 2 of 28 runs on cores of its own, and twice on a crowded machine. Every replica had been promoted in time.
- **A wrong guess.** We first put it down to crowded cores. But the seed 17987771689840756220 shows it often on free ones, and at 4ed835b too.
- **Two causes,** both read from `ss -ti` in the clients' network:
  - A client with BBR sent at a constant 40 kbit/s, with a pacing gain of 1 and 170 kB unsent. We infer that it took the outages' losses for a rate limit.
  - A client's timer had doubled five times, to 6.8 s, and no gateway had its bytes any more. That is [the known back-off](client-back-off.md), which short outages in a row can build up too.

| Clients, with that seed | Runs with a wait of over 3 s | The longest, s |
|---|---|---|
| BBR, at 4ed835b | 9 of 12 | 20.3 |
| BBR, at c8f850c | 3 of 6 | 13.2 |
| Reno | 4 of 20 | 12.0 |
| Reno, with the timer capped at 1.5 s | 0 of 8 | 1.9 |
| BBR, with timestamps | 3 of 4 | 6.9 |
| Reno, with timestamps | 1 of 4 | 17.8 |

- **Open.** Only the client has those bytes, and it decides when to send them. But one client kept its back-off across ACKs that advanced, so we guessed that [TCP timestamps](no-timestamps.md) would end that. They didn't end the waits, as the last two rows show, which were run beside builds.
- **The test** counted waits that the promise `gateway-loss` excuses, so its clients now have Reno and that cap. Its cuts, load and limit are the same.
  An independent check of that change, by a model, called it a loosening: the cap also helps in cuts that the gateways survive, and could hide a missing replay.
  So `power::power_cuts_that_the_gateways_survive_*` has clients with no cap. Neither test has clients with BBR. Stricter still would be default clients, excused only while a capture shows that no gateway has their bytes.
  With the gateways' replay taken out, that new test still passed three times, with waits of 1.6 to 2.8 s. So outages this short don't show a missing replay, with or without a cap.
