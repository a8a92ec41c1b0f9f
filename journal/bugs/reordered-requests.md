# Requests waited 5 s when a gateway's way reordered them
Area: TCP and gateways

- **Showed.** 64 clients of Redis sent one request at a time, and packets from the gateways to the nodes were delayed by a random 0 to 300 ms. The longest waits were over 5 s. A steady 300 ms cost 0.38 s.
- **Found by** an independent check of clients' records, by a model.
- **Cause.** Most requests were [overtaken](overtaken-request.md), and so were most answers to the probes for them. The wait for a late gateway ended at its first prompt packet.
- **Fix.** Once messages have kept coming late and out of order for 0.15 s, all input waits as long as the latest of them took, and goes in by its date (`primary/src/overtaking/stragglers.rs`). The longest wait was then 0.91 s, in one run.
- **Test.** `input_is_put_back_in_order_*`, in `replica-process`.
- **At first one late packet in a hundred was enough,** so each round trip took a second, and a request of 300 kB took 6.6 s. An independent check of this fix, by a model, found that. It now takes a fifth of a gateway's packets; fewer are left to probes. Test: `nothing_waits_for_one_late_packet_*`.
- **Cost.** Every request then waits that long, until a second after the last such message. Messages that are over 1 s late are not waited for.
