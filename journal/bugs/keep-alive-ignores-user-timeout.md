# Keep-alive ignored `TCP_USER_TIMEOUT`
Area: TCP and gateways

- **Showed.** With two keep-alives a second apart and a user timeout of 60 s, an idle client that was out of reach for 6 s was reset. Linux keeps it.
- **Found by** an independent check of clients.
- **Cause.** Only the count of probes ended a connection. On Linux a user timeout takes its place (`tcp(7)`).
- **Fix.** A connection now ends only when both the count and that time have run out (`tcp/src/connection/timers.rs`).
- **Test.** `segments::a_user_timeout_lengthens_*`, in `tcp`.
- **Tried in vain.** To let it shorten the wait too, as on Linux. With probes every 15 s and a timeout of 20 s, one lost answer then ends a connection. A second check killed a gateway, and 67 of 600 idle clients were reset.
- **Cost.** As before, a dead peer is noticed later than on Linux if the user timeout is the shorter.
