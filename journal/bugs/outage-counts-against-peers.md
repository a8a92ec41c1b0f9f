# An outage of the gateways used up TCP's timeouts
Area: TCP and gateways

- **Showed.** The only gateway died with a handshake's last ACK, and was back after 160 s. The client's first request drew a reset.
- **Found by** an independent check of clients, by a model.
- **Cause.** TCP's timers start when a packet is released, though it may then find no gateway. The same held for keep-alives, `TCP_USER_TIMEOUT`, the 15 minutes of silence, SYN cookies, and the last steps of a close.
- **Fix.** The primary tells TCP that it is cut off while it holds, or while output waits and no gateway answers (`delivery/src/outage.rs`). No timeout runs then, and each starts afresh afterwards.
  [The list](../decisions/what-resets-a-connection.md) has them all.
- **Test.** `patience::*_outage`, in `tcp`; `a_primary_lacks_gateways_*`, in `replica`.
- **Cost.** A dead peer is noticed later. Data is repeated every 2 s throughout an outage, where that slowed to 30 s after two minutes. A search that no gateway answers also sends each a probe.
- **Weighed, and not built.** To judge each connection by whether a gateway reaches its client. A client with a gateway on its own machine dies together with that, and no keep-alive would ever notice.
  To give handshakes 15 minutes: a flood would then force cookies for as long.
