# After a power cut, a busy service needs over 3 s for what has piled up

- **Showed.** Two services in `disk` mode at the reference load each, with the whole cluster on eight busy cores: requests waited up to 3.5 s after the machines' return. Campaigns at 200 MB have seen 3.3 to 11.6 s.
- **Cause.** The images are loaded and old leases run out before anything is answered. The program then has every request of the outage before it, beside the new ones.
- **Open.** Nothing has been tried since [loading was made faster](restart-and-copy-stalls.md#loading). One lead: until 79a46fd a new primary gave the program its backlog in slices, oldest first,
  so that no connection waited for all the others. That went without a reason or a measurement.
- **Test.** `shipped::the_release_build_survives_a_crash_a_drain_and_a_power_cut::full_size`. It excuses a wait of up to 20 s around its power cut, the outage included, and nothing else. Its twin `small` excuses nothing.
  `open_bugs::the_backlog_of_a_power_cut_is_served_in_time` has 200 MB, and the requests of a minute's outage, which it sends in 6 s.
- **Cost.** Time only: no connection or answer is lost.
