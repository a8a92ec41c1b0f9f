# A listener's `TCP_USER_TIMEOUT` ended handshakes
Area: TCP and gateways

- **Showed.** A listener had a timeout of 2 s, and a handshake's last ACK was lost for 4 s. The client's first request got a reset. Linux answers it.
- **Found by** an independent check of clients.
- **Cause.** A half-open connection inherits its listener's options, and applied the timeout to its SYN-ACK.
- **Fix.** It waits as long as any other handshake (`tcp/src/connection/timers.rs`). The program's own `connect` still keeps to its timeout.
- **Test.** `segments::a_listeners_user_timeout_*`, in `tcp`.
- **Cost.** Such a listener keeps a dead handshake for 2 minutes, as others do.
