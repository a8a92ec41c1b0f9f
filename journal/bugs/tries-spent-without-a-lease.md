# A primary without a majority used up its packets' tries
Area: TCP and gateways

- **Showed.** Both gateways stood still for 4 s, and before they woke the primary lost its majority for 9 s. When that was back, a client that only listens waited over 3 s more. Nothing was lost.
- **Found by** the simulator, in 1 of 3,000 fresh seeds of `old-disks` with five replicas (820000638, at e60a4401). A script then showed it with three, in 3 of 8 setups.
- **Cause.** A segment is sent [at most four times](storm-of-copies.md), since TCP repeats it. The gateways woke and claimed their client, but could get no lease, and so refused each copy.
  All four tries were gone within 1.5 s. TCP's own timer had backed off while the gateways were away, and stands still while output is held.
- **Fix.** A primary that reaches no majority follows up no packet, and searches for no route, until it does again. That also sends fewer copies.
- **Not taken.** Doing so whenever it is *isolated*: that includes a stuck disk, with which a service in `memory` mode still serves. New tries for spent segments once the majority is back: one that comes and goes could then breed copies again.
- **Cost.** A packet that is lost just as the majority goes is not sent again under what is left of a lease. It follows when the majority is back.
- **Test.** `released_output_keeps_its_tries_while_no_gateway_can_get_a_lease`, in `simulator`.
- **The same, by other ways.** In 2 of 8,000 seeds of `recoveries` (830002244, and 830002989 with a changing size), the tries went on a gateway that was not yet enrolled. In seed 239 they went on a path that was cut one way.
  Giving back the try of a packet that was never sent was tried first, and dropped, since it covers only the former.
  Now, when a gateway that has had rounds of copies lets a packet out within 250 ms, each spent segment is sent once more, and only once. Test: `spent_segments_are_sent_once_more_*`, in `delivery`.
  That takes some other packet to show that the way has mended. A service whose only client just listens waits for TCP's timer.
- **That fix had a bug,** which an independent check showed at the router before any release. It also sent the segments of a connection that the program had since aborted, up to 260 s late, so an abandoned request could have undone a newer one.
  A later reset, such as the answer to a keep-alive, took them along too. Now no segment that a reset has followed is revived, and a new reset takes none along from 3 s after the first. Test: `an_aborted_request_does_not_turn_up_*`, in `delivery`.
- **That timer keeps the bound.** It is 2 s at most for a peer's first two minutes of silence, and for any time in which no gateway answers or the majority is away. `patience::a_listener_waits_*`, in `tcp`, now shows that for each length.
- **Open.** After two minutes of loss beside a gateway that answers, it grows to 30 s. `patience::a_listener_is_served_in_time_*` is expected to fail.
  To keep 2 s for all 15 minutes was weighed. Each client that has vanished would then cost 450 tries and their searches of all gateways, in place of about 90.
