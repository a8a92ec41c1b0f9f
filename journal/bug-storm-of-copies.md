# Copies for slow gateways bred further copies

- **Showed.** On 300 machines, a bulk read filled the path into some gateways with a queue of seconds. Minutes later all twelve still received 60,000 to 140,000 datagrams a second, also those whose clients had gone. Clients waited for over 108 s, and no answer was wrong.
- **Cause.** A packet that is tried through a guessed gateway goes on waiting for a route. When that gateway confirmed nothing for 0.5 s, its copy was routed again: it joined the waiting packets a second time, and went to every guess.
  Late confirmations found nothing to retire. So the copies multiplied, with no help from TCP. We saw only sizes on those machines, and infer that this was their cause.
- **Fix.** A packet and its copies share a count (`delivery/src/tries.rs`). One that TCP would repeat is sent four times, and any other sixteen. A further gateway that is tried gets only a flow's first packet, or all up to a reset. No timer has changed.
- **Test.** `copies_die_out_though_every_gateway_answers_too_late`, in `delivery`, has twelve gateways that answer after 3 s. Its 1,536 segments were sent 1,473,998 times in a minute, with no end in sight. Now they are sent 5,664 times, and it is quiet a second after TCP is.
- **Cost.** An allocation for each packet, which was not measured. After four losses in a row, a segment waits for TCP's own timer, and is lost if its connection is reset first.

**Not tried.** Timers that back off would slow the storm and not end it, and would delay the recovery after a long outage.

**Left.** This has not run at scale. The search for a flow's route still asks every gateway, up to three ways, and its share of that traffic is unknown.
