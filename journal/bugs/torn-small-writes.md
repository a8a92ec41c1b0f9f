# Small writes to a unix stream or a terminal were split, and mixed
Area: The kernel and memory

- **Showed.** Four workers wrote records of 100 bytes to one unix socket, whose reader was behind. 62 to 191 of 8,000 had another's bytes in them, and on a pseudo-terminal 177 of 4,000.
- **Found by** an independent check of clients and real servers.
- **Cause.** A write took exactly the room that was left, and waited with the rest. Linux takes a whole buffer of up to 36 KB while a socket has any room, and a terminal's writer holds a lock.
- **Fix.** While there is any room, a socket takes as much as Linux's (`kernel/src/net/unix/mod.rs`), and a terminal's screen takes 4 KB.
- **Test.** `syscalls::unix_socket::a_small_write_to_a_nearly_full_stream_is_not_split`, and `syscalls::terminal::lines_of_two_writers_*`.
- **Cost.** A socket may hold up to 36 KB more than its limit.
- **Later.** Longer writes to a full screen, and those to a master, were still mixed. A write that has begun now keeps others out until it ends or its process stops (`kernel/src/terminal/writers.rs`), at the cost of one kind of record. A takeover gives that to a sleeping writer that lacks it.
  The tests are `syscalls::room::long_writes_*`, and `*_leaves_a_terminal_to_others` for what the rule could break.
