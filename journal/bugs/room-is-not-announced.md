# A writer was not told that there was room
Area: The kernel and memory

- **Showed.** An unconnected unix datagram sender got no `EPOLLOUT` edge after `EAGAIN`, and a full unix stream sent no `SIGIO` once it was read.
- **Found by** an independent check of system calls, by a model. A comparison of each kind of file with Linux added: no `SIGIO` for room in a terminal or for a read of a pipe that was not full,
  the wrong `si_code` at a pipe's end, no wake-up for a larger `SO_SNDBUF`, no `SIGCONT` with a terminal's hang-up, and a `poll` that ignored `VMIN`.
- **Cause.** Room was announced only to connected senders. It was never signalled, since it is announced after every read.
- **Fix.** A receiver remembers whom it has refused (`kernel/src/net/unix/room.rs`), and a file with `O_ASYNC` that it was found full (`file/signal_driven.rs`).
  State version 2 has neither record, so a takeover presumes them of whatever is full (`takeover.rs`).
- **Test.** `syscalls::room::*`, `syscalls::late_signals::a_hang_up_*`, and `owed::*` in `kernel`.
- **Cost.** Two kinds of record. Beside a full socket, a failover can bring one needless edge or signal.
