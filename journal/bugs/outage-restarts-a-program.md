# An outage of the gateways had a sound program restarted
Area: Commands and control

- **Showed.** Python's `HTTPServer`, with an HTTP check and `--on-unhealthy restart`, was reading an upload when both gateways were cut off for 30 s. It takes one request at a time, so its checks timed out.
  It was restarted, and lost its connection and five confirmed updates.
- **Found by** two independent checks, of rollouts and of the clients' record, each by a model.
- **Cause.** The primary noticed missing gateways only by output that none confirmed. A program that waits for input sends nothing. So having heard of no outage passed for there being none.
- **Fix.** A restart needs answers (`primary/src/health/reach.rs`). From the second second of any trouble, the primary calls the group's gateways, directly and through the backups,
  and TCP probes the program's connections (`tcp/src/connection/attendance.rs`). [The manual](../../docs/operate/health.md#restarting) has the rules. Reading for the same mistake gave two more, which are mended too:
  1. Checks that had failed in an outage still counted after it. With an interval of 60 s, the restart came 30 s after the outage, before any new check.
  2. A client's repeats are up to 120 s apart, which is more than those 30 s. So a peer counts as in touch only once its ACK shows that none of its bytes are missing.
     By hand, after 58 s with the gateways dead, the rest of a request came 52 s later, and was answered.
- **Test.** `life::false_alarms::a_program_that_waits_for_a_peer_*`, and for the other side `a_failing_program_is_restarted_if_*`; `checks_that_failed_in_an_outage_*` and `only_answers_show_*` in `replica-process`; `attendance::*` in `tcp`.
- **Cost.** No restart comes sooner than 4 s after the first sign of trouble, which the default schedule takes anyway. A hung program that waits for a vanished client is restarted 5 minutes later.
  So is [one that keeps calling a silent server](dead-peer-shields-a-hang.md). While in trouble, a service sends a few datagrams to each of its gateways each second, and with restarts a probe on each connection.
- **Options that were not built.**

  | | |
  |---|---|
  | Have one gateway witness a commit | It says nothing of the gateway that the client needs, or of the way beyond |
  | Have all gateways answer | One dead gateway would stop all restarts until it was forgotten |
  | Have all peers answer | A busy server always has a client that has vanished |
  | Stop the verdict too | A hang would be hidden for as long as one peer was away |
  | Probe as stale bytes do | That counts as activity, and would put off the program's own keep-alives |
- **Left.** A peer that speaks only UDP can't be asked, so only the gateways answer for it.
