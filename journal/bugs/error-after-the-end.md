# A whole upload looked broken after a long outage
Area: TCP and gateways

- **Showed.** A client sent its request and closed. After a power cut of 150 s it had forgotten the connection, and answered the service's FIN with a reset. The program read all of the bytes, and then `ECONNRESET` in place of the end.
- **Cause.** Only a reset in CLOSE-WAIT was kept from readers. On Linux, once the peer's FIN has come, no later error reaches a reader: neither a reset in another state, nor a timeout.
- **Fix.** A socket whose connection fails after the peer's FIN remembers that, and reads give the end. Writers and `SO_ERROR` still get the error.
- **Test.** `a_stream_that_the_peer_has_finished_ends_cleanly_whatever_follows`, in `tcp`.
- **Cost.** A new kind of record, from such a failure until the socket is closed.
