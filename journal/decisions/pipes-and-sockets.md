# Pipes and sockets in a kernel that can't sleep
Area: Running a program

- **Problem.** A blocked call is only a record, and some of Linux's behaviour did not fit that.
- **Choice.** Let a sleeping call keep its file, decide about blocking in one place, and collect descriptors in flight by trial deletion.
- **Result.** CPython's tests of `select` and `asyncio` pass, also with restores. The entry lists what was left out.

A blocked call is only a wait record, and is made again from the start. Some things did not fit that at first.

**The descriptor can change under a blocked call.** Our first version looked it up again on waking. If another
thread had closed it and the number was reused, the rest of a long `write` would have gone to another client. We saw
this by reading, not from a failure. Now a call that sleeps on a descriptor keeps a reference to its file, as Linux
does; `a_blocked_call_keeps_its_file_when_the_descriptor_is_reused` holds it to that. Pollers keep none, so
`epoll_wait` pays nothing for it.

**Opening a FIFO** counts as a reader while it waits, and has to stop counting if a signal or a kill ends the wait.
Counting it in the pipe would need an undo step on every way out of a call. Instead an opener looks at who waits on
the FIFO's channel: the wait record *is* the count, and it vanishes by itself.

**Blocking policy.** Each family (TCP and UDP, unix, netlink) only says "I would wait for this". One place turns
that into `EAGAIN`, a timeout or a sleep, so `O_NONBLOCK`, `MSG_DONTWAIT` and `SO_RCVTIMEO` can't differ between them.

**Descriptors in flight** can form cycles. Linux keeps a global graph of sockets in flight and sweeps it. That would be
one more saved table, so we use trial deletion: a cycle can only become garbage when a member loses a reference, so we
search from that member, through what its inbox holds. Closing a chain of such sockets is a loop over a list and not a
recursion, since the program chooses the chain's length. We had not seen the worst case: a test that built a chain of
16,384 from its far end searched the whole chain at every `close`, and took 105 s on an overloaded machine. A single
call is still bounded by that count and no real program nests sockets so, so we kept the search. The test, which is about
the bound and the recursion, now builds from the near end, in a second.

**Bounds.** Buffered bytes live in the supervisor, outside `--memory`. Pipes and unix sockets together may hold an
eighth of that limit (16 MiB at least); TCP has its own bound.

**Checked against other projects' tests.**

| suite | sandboxed | what fails |
|---|---|---|
| CPython 3.11: select, selectors, poll, epoll | all 138 pass or skip, also restored every 100 ms | |
| CPython: asyncio | all 2,352 pass or skip, also restored every 500 ms | nine needed terminals, so we added those |
| CPython: socket, without UDP-Lite, restored every 100 ms | 598 of 604 pass or skip | a datagram's hop limit and class are not kept |
| CPython: ftplib, asyncore | 192 of 197 pass or skip | urgent data |
| libuv: its tests of sockets, pipes, terminals, signals and spawning | 232 of 237 | urgent data (2), `MSG_ERRQUEUE` (2), and one that fails on Linux too |

**Left out:** urgent data, the error queue, multicast and raw sockets; flow control and stopping background jobs on a terminal.
