# An unasked ACK ended a half-closed connection
Area: TCP and gateways

- **Showed.** A client sent a request and closed. Two minutes later, or one with a drain, the server's only write raised `SIGPIPE`. On Linux it succeeds. And two services with idle connections probed each other for ever.
- **Found by** an independent check of clients, by a model.
- **Cause.** The client's Linux forgets such a connection after 60 s. [A reminder](nat-forgets-a-client.md), or a new primary's ACK, then drew a reset. The ACK that answered a probe was itself followed by a reminder.
- **Fix.** A peer that has finished gets neither, nor an answer to an old ACK that a gateway replays, which the first fix missed. It repeats its FIN if the ACK of that was lost. A pause has one reminder at most (`tcp/src/connection/reminders.rs`).
- **Test.** `reminders::a_peer_that_has_finished_*` and `two_services_*`, in `tcp`.
- **Cost.** If a half-closed client's reset is lost, the program learns of that only when it writes.
