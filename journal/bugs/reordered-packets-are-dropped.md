# A busy service fell behind without end on a path that reorders
Area: Replication

- **Showed.** Each packet between nodes was delayed by a random 0 to 100 ms, and none was lost. Redis, with 1,000 writes of 2 kB a second, was 17 s behind after 20 s.
- **Found by** an independent check of clients' records, by a model.
- **Cause.** `quinn-proto`'s receiver drops a packet that more than 128 others have overtaken, as a possible repeat. The losses brought small packets, of which still more overtake each other, and the smallest window.
- **Fix.** A link puts packets in order before QUIC sees them (`wire/src/quic/order.rs`). A packet waits for those before it for 1.5 to 3 times as long as 31 in 32 have lately been late, and at most 500 ms.
  Its number travels in a half of the connection's id that the receiver leaves blank (`numbers.rs`). A peer of protocol 5 leaves none, so its links are as before.
- **Test.** `a_busy_link_keeps_up_on_a_path_that_reorders` in `wire`, and the unit tests of `order.rs`.
- **Cost.** While a busy link's path reorders, its votes wait too, and a real loss is repaired later by that wait. A link holds up to 16 MB. On other paths nothing waits.
- **Left.** [Reordering with loss, or of a few packets by far](stragglers.md).

| Delay, each way | Writes a second | Longest wait before | After | After, beside a compiler that filled the cores |
|---|---|---|---|---|
| 0 to 20 ms | 2,000 | 8.3 s | | 1.5 s |
| 0 to 40 ms | 2,000 | 15.9 s | 0.37 s | 3.9 s |
| 0 to 100 ms | 1,000 | 17.4 s | 0.64 s | 2.9 s |
| 0 to 200 ms | 1,000 | | | 1.8 s |

Each figure is of one run of 20 s.

| Not built | Why |
|---|---|
| Higher thresholds of loss at the sender | The receiver has really dropped those packets. |
| A wider window in `quinn-proto` | It is a private constant, so that takes a fork. |
| A fragment's header on small packets too | They would pass the 1,200 bytes that every path must take. |
