# A new primary repeated only some of a crowd's resets
Area: TCP and gateways

- **Showed.** A program reset 40,000 waiting clients, the resets were lost, and its primary was killed. Only 4,096 were ever told.
- **Cause.** A new primary [repeats the last minute's resets](lost-reset.md), and nothing repeats those. It sent them all at once, into two bounded queues. Its search for gateways had room for about 25,000, so it sent only the latest 20,000.
  And a gateway keeps 4,096 packets while it waits for the new term's first lease.
- **Fix.** It sends all of them, latest first: 1,000 at a time, 10 ms after the last have been committed (`tcp/src/time_wait.rs`). Both queues now have room for all that TIME-WAIT holds, in case a fence or an absent gateway makes them pile up.
  All 40,000 were then told within 2.3 s of a kill or a pause, and also when the only gateway had died too and came back 3 s later.
- **Test.** `all_resets_of_a_crowd_are_sent_again`, in `tcp`; `a_crowds_resets_all_wait_for_a_lease`, in `gateway`.
- **Cost.** Output without a route may take 16 MB, where it took 4. A gateway without a lease may keep 65,536 resets of a service for 2 s.
- **Mended later.** Those took the room of newer data, so a drain lost the last bytes of some [aborted requests](aborted-write-comes-late.md). They are now counted apart. Test: `an_answer_waits_for_a_lease_behind_*`.

TIME-WAIT remembers the last 65,536 connections that ended. A reset that is older than those is not repeated, and one that the network loses is lost, as on Linux.
