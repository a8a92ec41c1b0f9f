# Clients that did not read made another's writes wait
Area: TCP and gateways

- **Showed.** 70 clients each asked Redis for 4.5 MB, and did not read. Another's `SET` of 1 MB then took 8 to 21 s, with no fault.
- **Found by** an independent check of clients and real servers.
- **Cause.** All buffers share one bound of 256 MB, which 64 full send buffers pass. Data that then came inside a window already offered was dropped, and its sender backed off.
- **Fix.** Incoming bytes may always take 64 MB, however much waits to go out (`tcp/src/buffers/mod.rs`).
- **Test.** `floods::peers_that_do_not_read_leave_room_for_what_others_send`, in `tcp`.
- **Cost.** Buffers can hold 384 MB in all. Beside such clients, a send buffer still takes only 32 kB at a time, so a large answer flows slowly.
- **Then,** a second check showed the same wait with an echo server, whose stuck clients fill both their buffers. New windows shrink as before, but one that was offered is honoured up to the new bound, unless that peer is not reading.
  Test: `floods::peers_that_have_filled_both_their_buffers_leave_room_for_what_others_send`.
