# A failover to a machine whose clock was ahead ended the program's timeouts
Area: The kernel and memory

- **Showed.** On a new primary whose clock was an hour ahead, Redis closed its idle connections and dropped keys that had ten minutes to live.
  On one whose clock was behind, no time passed for the program since its last cut.
- **Cause.** The time away was judged by the new machine's wall clock alone. Only the monotonic clock's step was bounded, at 30 s.
- **Fix.** A backup asks the primary for the service's time, on each new link and with an epoch every 10 s, and counts on by its monotonic clock
  (`replica-process/src/timekeeping.rs`). The round trip and 0.1% of drift bound the time from both sides, and a new primary believes its own wall clock only
  within those bounds. Replicas pass on what they remember. If none remembers, as after a power cut, the median of the machines' clocks counts.
  A machine that is 3 s or more off is named in the service's log.
- **Test.** `clocks::a_service_keeps_its_time_on_machines_whose_clocks_are_wrong`, `clocks::after_a_power_cut_two_right_clocks_outvote_a_wrong_one`, and those in `timekeeping.rs`.
- **Cost.** Two new frames on links, four of them for a backup every 10 s while epochs flow. No stored format changes. A move no longer corrects a service whose own clock is
  behind, unless its program is stopped then. After a power cut, two machines that are both ahead are believed, since that looks like a longer outage.
- **Tried in vain.** Nothing was built, but timing the epochs' arrival was weighed. An epoch from a log or a queue may be hours old, which would have set the clock back for good.
