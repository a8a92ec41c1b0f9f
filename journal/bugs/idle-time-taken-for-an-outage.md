# A drain made an idle service's timers late
Area: The kernel and memory

- **Showed.** An answer that was due after 70 s came after 102, when the node was drained at 62.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** The monotonic clock counts at most 30 s of an outage, and all the time since the last epoch was taken for one. An idle service is cut only every few minutes.
- **Fix.** Each replica notes when it last had the primary of that epoch. Only the time since then is an outage.
- **Weighed.** An epoch every few seconds would also serve after a power cut. But idle replicas are promised to be silent.
- **Test.** `clocks::a_move_takes_no_time_*`.
- **Cost.** None.
- **Left.** After a power cut of all replicas, nobody knew when the outage began. That was [mended later](idle-time-before-a-power-cut.md).
