# One keep-alive through a withdrawn gateway reset a sound client
Area: TCP and gateways

- **Showed.** A gateway lost its link to the clients. Ten seconds later a program with `TCP_KEEPCNT` 1 probed an idle client through it, and then reset that client through the other gateway.
- **Found by** an independent check of clients, by a model.
- **Cause.** Only a repeated packet is tried through other gateways, and there was no second. A very short `TCP_USER_TIMEOUT` could run out in the same way.
- **Fix.** A count of 1 gives two probes within the one interval. A user timeout on an open connection with the outside is at least 1 s (`tcp/src/connection/timers.rs`).
- **Test.** `patience::a_lone_keep_alive_*` and `a_user_timeout_leaves_time_*`, in `tcp`.
- **Cost.** With an interval of 1 s, a dead peer is noticed a second later.
- **Weighed, and not built.** To doubt every probe in the primary. That would not help when the one answer is lost.
