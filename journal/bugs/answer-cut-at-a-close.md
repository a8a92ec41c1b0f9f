# An answer before a close was cut at the first window
Area: TCP and gateways

- **Showed.** With no fault, a server read only a request's first line, wrote 100,000 bytes and closed. 149 of 150 clients got 64,512. On Linux, 147 got all.
- **Found by** an independent check of clients, by a model.
- **Cause.** After [an abrupt close](aborted-write-comes-late.md), nothing went beyond the window at the close. Linux sends while the program writes, so its window has grown by then. Our output is held.
- **Fix.** On a client's connection that owes a reset only for unread input, the answer follows the window. The reset comes after its last ACK, or when the client has taken nothing for 3 s (`tcp/src/connection/last_words.rs`).
  A linger of zero, and connections that the program has opened, are as before: those may be taking something back.
- **Test.** `patience::an_answer_before_a_close_*` and `such_an_answer_*`, in `tcp`.
- **Cost.** Such a connection keeps its buffer for as long as its client reads, as after an orderly close.
- **Later.** A second such check found the same for a service's upload, with the server's greeting unread: none of 20 was whole. Those now follow the window too, unless it is closed at the close. The test is `last_words::an_upload_before_a_close_*`.
- **Later.** An independent check of that, by a model, had a service give a request up by such a close, while its path lost everything. We sent it on, and it undid the service's newer write. Short requests had always done so.
  A call whose bytes are overdue at the close is now taken back, as one with a linger of zero is. So an upload is cut if a gateway dies just before such a close, as a loss cuts it on Linux. Test: `a_request_that_is_stuck_when_*`.
