# A power cut of the nodes was reported as the loss of all gateways
Area: Commands and control

- **Showed.** With every node off, `status` and `events` said that both gateways were down. Restarting them, as that invites, throws away what they can vouch for.
- **Found by** the check of the promises.
- **Cause.** A gateway that reaches no node fails its own `/health`, and that was not told from silence.
- **Fix.** Such a gateway is still counted as down, and named with "runs but is out of touch".
- **Test.** `returning_gateways::a_gateway_that_reaches_no_node_*`.
- **Cost.** None.
- **Later.** The table of `understudy gateways` still said `down`, as the check of the promises found. It now says `out of touch`. Its JSON has `is_unready` beside that state.
