# Datagrams that were sent with `UDP_SEGMENT` left as one
Area: The kernel and memory

- **Showed.** A `sendmsg` of 3,000 bytes that asked for datagrams of 1,000 succeeded, and its peer got one of 3,000.
- **Found by** an independent check of clients and real servers.
- **Cause.** The socket option was refused, but the control message was ignored.
- **Fix.** It is obeyed (`kernel/src/net/segments.rs`). Together with `MSG_MORE` or `UDP_CORK` it is refused, and so is the option still.
- **Test.** `syscalls::inet_socket::a_message_is_cut_into_datagrams_of_the_size_that_it_names`.
- **Cost.** None.
