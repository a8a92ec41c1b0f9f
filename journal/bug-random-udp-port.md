# A random UDP port failed a sound update of a TCP server

- **Showed.** The server's only UDP socket was at a port that it picked at random. Its update failed with "has yet to listen at UDP port 1779 again", and was undone.
- **Found by** an independent check of updates, by a model.
- **Cause.** [A new run must have one of the named UDP ports](bug-unwatched-ports.md), which spares a resolver only if there is a fixed port too.
- **Fix.** Of a TCP server's UDP ports, only those are awaited that can't be random: below 1024, or with the number of one of its TCP ports.
- **Test.** `a_tcp_server_need_not_come_back_*`, in `replica-process`.
- **Left.** A TCP server's other UDP ports are not watched, and a program whose only port is a random one still fails its update.
- **Not built.** Awaiting the ports whose first datagram came from outside would tell these apart. It needs new saved state for each socket, and would miss a server that has had no client yet.
