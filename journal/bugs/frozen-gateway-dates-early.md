# An aborted request undid a newer one that had lain in a frozen gateway
Area: TCP and gateways

- **Showed.** Clients of Redis wrote `old` through one gateway, aborted after 0.2 s, and had `new` confirmed through another, which was frozen for 1.2 s while the nodes were paused. 6 of 20 keys ended as `old`, as with e60a440.
  With no node at fault, a freeze of 0.6 s undid 3 writes if the first gateway had a queue of 0.9 s.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** A gateway dates its whole backlog by the start of its freeze. That is the safe side for asking whether a packet was overtaken, and the wrong one for asking what it has overtaken. The primary used it for both.
- **Fix.** A gateway remembers when it stood still for 0.1 s or more (`Standstills`, in `gateway/src/daemon/backlog.rs`). With each copy of a packet from then, it says how much later that may have come (`Journey::doubt`).
  Such a packet takes its turn by the latest date, and has overtaken all before that. It is itself judged by the earliest, against all that has gone in, within a replay too.
  If a replay has its connection's reset, it goes by the earliest date alone, so both requests arrive, the aborted one first.
- **Test.** `old_bytes::no_abandoned_request_follows_a_newer_one_that_has_lain_*`; `in_a_replay_*`, `what_a_frozen_gateway_brings_*` and `it_waits_for_a_late_gateway_*`, in `replica-process`.
- **Cost.** A probe for each connection whose request was put behind another gateway's. Outside a replay, more bytes before a reset count as overtaken: those that come late from before a frozen gateway woke, and a frozen gateway's own beside a late one.
  Protocol 6 has the doubt in the upper bits of a packet's wait, since a message has no byte to spare. A primary of e60a440 that gets it through an upgraded backup reads a wait of 12 days, and asks the client.
  The reverse mistake needs a gateway of e60a440 that has had a packet for 12 to 19 days.
- **Weighed, and not built.** The postmark as the latest date needs no new field. But a repeat's is the time of the repeat, so every replay would overtake all that a late gateway brings.
  A doubt for every backlog would have the clients of an overloaded gateway probed for each request.
- **Left as it is.** No doubt is told by a gateway of e60a440, after a wait of over four minutes, or for a backlog that has built up while the gateway ran.
