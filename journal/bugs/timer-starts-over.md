# A timer that was set just after the last epoch started over at a move
Area: The kernel and memory

- **Showed.** A quiet server answered after `sleep(20)`. With a crash or a drain at 15 s, 6 of the 7 services that moved answered 14 to 23 s late. After power cuts, 8 of 18 with `sleep(100)` were 87 s late or more.
- **Found by** an independent check of clients' connections, by a model.
- **Cause.** The epoch with the request's ACK can be cut before the program has reached `sleep`. It then sends nothing and changes little, so no epoch followed, and the next primary resumed before the `sleep`.
  A long computation that changes little started over in the same way.
- **Fix.** One more epoch follows half a second after a request, a promotion, or an epoch that had packets or found the program awake (`primary/src/follow_up.rs`).
  A program that only ticks is found asleep, which ends the series. A node doesn't take these epochs for a sign of clients.
- **A gap in it.** An independent check, by a model, had a program print a line 50 ms after its answer, and then sleep. It was 7 s late again: the line's epoch had called off the one that was owed.
  Now only an epoch that is not early ends the series. Test: `an_early_epoch_without_packets_*`, in `replica-process`.
- **Test.** `clocks::a_timer_that_is_set_after_the_last_output_*` was 5.2 s late without it. `clocks::a_service_that_only_ticks_*` checks that the series ends.
- **Cost.** An epoch of under 1 MB at the end of each spell of traffic, and two a second while a program computes in silence.
  A handshake's last ACK or an unanswered datagram now gets into an epoch, so tests that let one lie for seconds no longer depend on its replay (`life::out_of_touch`, `old_bytes::datagrams_that_nothing_answers_*`).
- **Open.** A timer that is set later still, after a sleep of over half a second with no traffic. So a wait that is made of many sleeps starts over: ten of a second were 6.3 s late.
  `clocks::a_wait_in_many_short_sleeps_*` is expected to fail. The scrub's next epoch saves such progress, within five minutes.
- **Weighed.** Such a program looks just like an idle Redis, which wakes ten times a second, and `idle-is-silent` forbids epochs for that.
  A connection whose client spoke last is no sign of a wait: idle ones of HTTP/2 and of log collectors look so too.
- **To try.** A cut before each handover, which would mend moves. For crashes, a new primary could ring the timers since the last epoch in their order, with the clock at each one's time.
