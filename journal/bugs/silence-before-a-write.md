# Unanswered keep-alives shortened the timeout of a later write
Area: TCP and gateways

- **Showed.** With a `TCP_USER_TIMEOUT` of 10 s, a server wrote to a client that had been out of reach for 9 s. The connection ended 4.3 s later. Linux keeps it.
- **Found by** an independent check of clients.
- **Cause.** Keep-alives and data added to one sum of silence.
- **Fix.** The first timer for data clears what keep-alives have counted (`tcp/src/connection/timers.rs`).
- **Test.** `segments::a_write_has_its_whole_user_timeout_*`, in `tcp`.
- **Cost.** Such a peer, if it is dead, is noticed later, as on Linux.
