# A failover made a sleeping `select` fail
Area: The kernel and memory

- **Showed.** A thread closed one of six descriptors on which another slept in `select`. After a failover that call gave `EBADF`, and the server died. With no fault, a `poll` hung when both ends of its socket pair were closed, and a blocking write came back short when another process set `O_NONBLOCK`.
- **Found by** an independent check of system calls, by a model.
- **Cause.** A blocked call is made again at each wake-up, and one with over four channels at each restore too. Each attempt read its memory, flags and descriptors anew.
- **Fix.** Three things are kept for a call.
  - What it has read from memory (`kernel/src/arguments.rs`): sets and lists of descriptors, vectors, headers, names, control messages, locks, queued messages and AIO requests. Timeouts, the limit on descriptors, a semaphore's permission and the group of `wait` are looked at once.
  - `O_NONBLOCK` and a socket's timeouts (`file/terms.rs`), but not for writes to pipes, terminals and inotify, where Linux looks again.
  - A polled file that another thread closes (`keep_for_pollers`). The call sleeps on that file, and answers by number once something has really woken it (`calls/survey.rs`). Where an older image has lost the file already, the call sleeps on its others.
- **Found on the way.** `poll` wrote its whole list back, over whatever another thread had just put there. It now writes only answers.
- **Test.** `tests/syscalls/read_once.c`.
- **Cost.** Two kinds of record. Arguments are copied once more, and a thread that sleeps on other ones than last time ships those that differ, in pieces of 256 bytes: up to 8 bytes for each polled descriptor. That was not timed.
  As on Linux, a connection that is closed while another thread polls it ends only when that call does.
- **Rejected.** Taking a reference to every polled file at each sleep, which would put all of a server's connections into each epoch.
- **Left.** A `poll` of over 4,096 descriptors takes several turns, and still reads its list anew. A sleeping `accept` reserves no descriptor.
- **Later.** An independent check of this fix, by a model, found places where Linux does look again, as after a stop. `tests/syscalls/looks_again.c` has them.
  Four cases of `read_once.c` once never ended, with a restore at every call. They wait until `/proc` shows their thread asleep, and it showed as running until it had made its call again. It now shows as asleep.
