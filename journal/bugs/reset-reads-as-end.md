# A reset looked like a clean end
Area: TCP and gateways

- **Showed.** A peer sent part of a message and reset. `MSG_WAITALL` gave the part, and the next call gave 0. The same followed `recvmmsg`, and a `send` that was cut short.
- **Cause.** A socket gives its error once. These calls took it, and then reported their bytes instead.
- **Fix.** A call that has moved bytes leaves the error for the next (`kernel/src/net/socket.rs`). So does `sendfile`.
- **Test.** `syscalls::cut_short::a_reset_is_reported_after_part_of_a_message`, `..._a_batch`, `..._a_send`.
- **Cost.** None.
- **Tried against it.** `MSG_PEEK`, `MSG_TRUNC`, `SO_RCVLOWAT`, `splice`, and a reset that comes while the call waits. All report it as Linux does.
