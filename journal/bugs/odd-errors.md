# A few odd calls fail otherwise than on Linux
Area: The kernel and memory

- **Showed.** In 15,000 random sequences of calls, made natively and inside. No data differed, and TCP and unix streams were alike in all.
  A unix datagram socket that is shut for reading gives 0 for `EAGAIN`, and one that was refused keeps its queue. A `SOCK_SEQPACKET` socket gives data or `EPIPE` before `ECONNRESET`.
  With a slash after a file's name, `open` with `O_CREAT` gives `ENOTDIR` for `EISDIR`, and an exchange of the file with itself succeeds. `rename("d/a", "d/")` gives `ENOTDIR` for `ENOTEMPTY`.
- **Cause.** Our checks come in another order (`kernel/src/net/unix/mod.rs`, `fs/walk.rs`, `fs/names.rs`).
- **Fix.** They now come in Linux's.
- **Test.** In `syscalls`: `unix_socket::a_reset_comes_before_*`, `unix_socket::a_datagram_socket_that_is_*` and `file_names::a_name_with_a_slash_*`. The `rename` has only been compared by hand.
- **Cost.** None.
