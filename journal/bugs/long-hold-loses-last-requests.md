# A hold of over 150 s lost requests that were sent with a reset
Area: TCP and gateways

- **Showed.** 20 clients sent `INCR` and a reset during a hold. After 160 s none was carried out, and after 130 s all were.
- **Found by** an independent check of the clients' record, by a model.
- **Cause.** A gateway kept them for as long as other segments, whose clients bring a fresh copy by then. One that has reset never does.
- **Fix** (`gateway/src/aborted.rs`). Such a request expires only once a grant has followed it, and 150 s after the last sign of a hold.
- **Test.** `a_request_before_a_reset_outlasts_a_hold_of_any_length_*`, in `gateway`.
- **Cost.** A service that holds keeps its room for these, which is bounded as before.
