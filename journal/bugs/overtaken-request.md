# An aborted request undid a newer write after a moment's fault
Area: TCP and gateways

- **Showed.** 20 clients of Redis wrote `old`, aborted after 60 ms, and had `new` confirmed through another gateway. All 20 keys went back to `old`.
  It took a gateway that was frozen for half a second, or whose link dropped packets while the primary died or was handed over.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** [Old bytes](../decisions/old-bytes.md) were stale only at an age of 3 s, whatever had gone ahead of them. And TCP took even stale bytes unasked if it had heard their peer in the last 0.6 s, which may have been before they were sent.
- **Fix.** A delayed segment is stale if the program has had data, or an operator's command, that came to a gateway after it (`primary/src/overtaking.rs`). TCP then asks its peer, unless that has been heard within 0.1 s.
  The date of the newest input is in the image, with each gateway's clock as the primary saw it. A new primary compares readings of one gateway's clock, so no time of day plays a part.
  The time of the last epoch stands in only if no gateway of that record has spoken, or there is no record yet. A record that an earlier release has carried along only names too early a date.
- **Test.** `old_bytes::no_abandoned_request_follows_*`; `overtaking::tests`, in `replica-process`; `stale::an_overtaken_request_*`, in `tcp`.
  Besides, 30 clients pushed rising numbers, and aborted after 0.12 to 0.4 s, through 24 such faults. Of 407 aborted requests, none came after its successor.
- **Cost.** A record of about 30 bytes in most epochs that have input. A probe for each connection whose bytes were overtaken. Overtaken bytes before a reset are lost, though their client may only have written and left. Speed was not measured.
- **Weighed, and not built.**
  - The time of the last epoch, which needs no record. It goes by two machines' times of day, and timers cut epochs too.
  - To drop overtaken bytes only when their reset is known. That reset may be lost, or never be sent.
  - To ask about every overtaken request. Behind a gateway that steadily runs late, the answer is as old as the request, so a slow answer covers 3 s of equally slow requests.
- **What no rule can mend.** One client sends a request and a reset at once, and 1 ms later another client's request passes another gateway and is committed. The primary dies. The first request must still arrive.
  The same packets come from one client that aborts at once and writes again, and then it must not. The line is drawn at 30 ms between the two, and at a delay of 0.1 s, since an idle gateway dates a packet up to 50 ms early.
- **Left as it is.** A frozen gateway dates all of its queue by the start of the freeze, so requests in two frozen gateways can't be ordered. The program's own aborted request is [another matter](aborted-write-comes-late.md).
- **Later: a gateway that steadily runs late.** A second independent check, by a model, gave one gateway a queue of 1 to 2 s. Ten clients had slow requests answered, wrote `old`, aborted after 0.36 s, and had `new` confirmed through another gateway. Nine or ten keys ended as `old`, as with the release.
  A slow answer had covered those requests. To ask about each would only move the gap: a client may answer the probe and then abort, and its reset lies in the queue behind that answer. `stale::no_aborted_request_goes_in_behind_*` has those steps.
- **The fix for that.** An overtaken segment no longer shows that its client is there, and no slow answer covers it. Lateness now goes by the tie of the gateway's clock, since a journey's own estimate forgets a queue within 6 s.
  That alone would starve such a gateway's clients. So once its queue has lasted 0.15 s, other gateways' input waits as long, and all goes in by date (`stragglers.rs`).
  Further tests: `stale::a_slow_answer_*`, and `overtaking::tests::others_wait_*` and `nobody_waits_*`.
- **Its cost.** One slow gateway slows all of a service's clients, by up to 2.3 s. With a queue of 2 s, its own clients' first three requests took 5.0, 3.5 and 2.5 s, and others' at most 2.1 s. Behind a longer queue they wait while others write.
- **Its limit.** A delay that a primary has never seen absent is a long path to it, and it can't order requests across that. A tie gives way by 1 ms a second, so a queue of 1 s that never shortens becomes such a path in 17 minutes.
- **Later.** An independent check of that fix, by a model, still undid a write behind a queue of 8 s standing. The ACK before the request seemed prompt by its journey, and vouched for it. A late segment's journey now has the tie's age. Test: `nothing_seems_prompt_*`.
- **Kept, as the lesser harm.** The same check measured two things that the fix has made worse. Behind a queue of 2.4 s clients got no answer for all its 16 s, where each request had taken 3 s. And beside one of 0.5 s, a drain dropped that much of datagrams.
  Letting datagrams pass the wait was weighed: they would then either overtake requests unnoticed, or starve the late gateway's clients. Not tried: having a late gateway give up its routes, and ending the wait before a handover.
- **Commands.** The same check saw an `exec` overtake the input that waited, so that 63 of 400 unconfirmed requests before a reset were dropped. That now goes in first. Test: `a_command_overtakes_nothing_*`.
  Commands don't wait themselves, so one every 0.3 s held the late gateway's clients for all 10 s of its queue.
- **Repeats.** `lagging::a_primary_may_die_just_as_a_backup_200_ms_away_*` then stalled for 3.5 s as its load ended, and for over 2 s in about one run of three. With slow commits a gateway repeats what it has brought.
  If it brought nothing else, that passed for a queue, and the other's input waited. Now only a gateway's newest packet can begin such a wait, and 24 runs had no such stall. Test: `a_gateway_that_only_repeats_*`.

## Routes stayed with a late gateway

- **Cause.** A gateway counted the answers to its probes, and those come as often behind a queue as without one.
- **Fix.** In protocol 6 a probe has the number of its round, which the answer repeats. An answer after 1.2 s, the longest lease, counts for nothing. After 0.5 s the gateway ranks below a sound one, and above one that is cut off (`gateway/src/daemon/survey.rs`).
- **Test.** `routing::a_gateway_behind_a_queue_*`, with queues of 2.4 and 0.7 s; `a_late_gateway_ranks_*`, in `gateway`.
- **Cost.** A gateway that its own clients' traffic has jammed hands that traffic to the others. Nodes of the release repeat no number, and seem prompt.
- **Left as it is.** A queue of under 0.5 s slows all clients by as much. Clients that have no other gateway still starve behind one of over 2.2 s: to wait for it would stall everybody, and not to ask them would bring back the wrong answer.

## Commands and drains beside a late gateway

- **Fix.** A command now waits by its date, as other input does (`program/operator.rs`). And a cut keeps for the successor those datagrams that still wait, which are each gateway's after the last that the program has had (`replica/src/datagrams.rs`).
- **Test.** `frequent_commands_do_not_starve_*`, in `replica-process`; `a_successor_gets_the_datagrams_that_waited_*`, in `replica`.
  `a_command_overtakes_nothing_*` now looks when the command is due, and asserts what it did.
- **Cost.** Such a command takes up to 2.3 s longer.

## A queue that is older than the primary

- **Cause.** A tie was made anew in each term. And it gave way by 1 ms a second, under a queue and in silence alike, so by reading a service that had been idle for 17 minutes couldn't see a queue of 1 s either.
- **Fix.** The image has the last primary's ties. Any one prompt gateway then tells where the others' clocks must stand (`overtaking/old_ties.rs`). That counts if it differs by 0.25 s, which another path can't explain.
  A gateway's answer to the request for its replay bounds it, so a clock that has stood still passes for no queue. A tie gives no way to a message that is so late. And a silent gateway shows its clock every 30 s.
- **Test.** `a_queue_that_is_older_than_the_primary_*`, `so_it_is_by_each_later_primary_*`, `a_queue_that_never_shortens_*` and `a_clock_that_has_stood_still_*`, in `replica-process`; `a_silent_gateway_shows_its_clock_*`, in `gateway`.
- **Cost.** An idle primary is woken twice a minute by each shared gateway, and by each other that has had its clients. That was not measured.
- **Open.** No primary may have seen that gateway without its queue, or the record may be many minutes old. `a_queue_that_no_primary_has_seen_empty_*` is expected to fail.
- **Why no dating can mend that.** Take two networks. In one, the way from a gateway to the primary takes 1 s, and the way back none. In the other it is the reverse, and the gateway's clock is 1 s behind.
  Every message has the same stamp and arrives at the same moment in both. Request Y comes through a sound gateway, and 0.5 s later X through that one. In the first network X is the older, and may have been given up for Y. In the second, Y may have been given up for X.
- **Weighed, and not built.** To hold all input for that gateway's round trip, and to probe each client meanwhile, needs no dates. It would slow every service that has one distant gateway, and drop requests before a reset.
  The nodes' daemons could keep the ties, which would leave only a queue that is older than the gateway's machine.
- **Replaced** by [the horizon](../decisions/horizon.md). Plain Linux does the same behind a lasting queue (`old_bytes::as_on_linux`), so that is now a limit of the fault model.
