# Timers, unix datagrams and a few other calls answered otherwise than Linux's
Area: The kernel and memory

- **Found by** an independent check of system calls, by a model, and by reading beside it. `IP_TTL` had been a documented limit.

| Showed | Cause | Fix | Test, in `syscalls` |
|---|---|---|---|
| A new timer's signal was lost behind a deleted one's. | The lowest free id was given out. | Ids rise. | `late_signals::a_new_timer_*` |
| Overruns outlasted `timer_settime`, and a timer's signal `execve`. | Neither was cleared. | Both are. | `late_signals::setting_*`, `a_new_program_*` |
| `tgkill` of an ended first thread gave `ESRCH`. | Such a thread has no record. | Its process answers for it. | `late_signals::a_first_thread_*` |
| A client with `SO_PASSCRED` could not be answered. | It got no name. | It gets one as it sends or connects. | `unix_datagrams::*_credentials_*` |
| A unix datagram had no `SO_TIMESTAMP`. | Only UDP kept times. | An inbox that asks keeps them. | `unix_datagrams::a_datagram_has_*` |
| An old peer's datagrams outlasted `connect`. | They were kept. | They are dropped, and that peer is reset. | `unix_datagrams::a_new_peer_*` |
| `recvmmsg` came back short, and so did a read with `VTIME`. | One deadline served the whole call. | Each message or byte begins a new one. | `room::a_sockets_timeout_*`, `a_terminals_timer_*` |
| `POLLPRI` outlasted a read. | A read that found only the urgent byte left it. | It goes past it. | `inet_socket::a_read_that_finds_only_*` |
| A changed program stayed set-user-ID. | Only `chown` cleared the bit. | Any change without `CAP_FSETID` does. | `file_attributes::a_program_that_is_changed_*` |
| Packets to the outside ignored `IP_TTL` and `IP_TOS`. | Their headers were fixed. | They are marked as they are made. | `marking::*`, in `tcp` |

- **Cost.** Three kinds of record. Without them, as in state version 2, ids begin above those of pending signals, and a datagram has the time of its read.
- **Rejected.** Dropping a deleted timer's signal, since the sandbox calls itself Linux 6.1. Sending `IP_TTL` as it is, since a gateway that forwards the packet would end one of a single hop.
