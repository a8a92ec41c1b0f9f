# A random UDP port failed a sound update of a TCP server
Area: Commands and control

- **Showed.** The server's only UDP socket was at a port that it picked at random. Its update failed with "has yet to listen at UDP port 1779 again", and was undone.
- **Found by** an independent check of updates, by a model.
- **Cause.** [A new run must have one of the named UDP ports](unwatched-ports.md), which spares a resolver only if there is a fixed port too.
- **Fix.** Of a TCP server's UDP ports, only those are awaited that can't be random: below 1024, or with the number of one of its TCP ports.
- **Test.** `a_tcp_server_need_not_come_back_*`, in `replica-process`.
- **Later.** That let an update pass in which a TCP server lost a separate UDP port. One is now awaited too if a datagram has come to it from an ephemeral port: a resolver's answers come from servers' ports. Test: `a_tcp_server_must_come_back_*`.
  It costs one small record for each such port. A server that picks ports at random for its clients needs a check.
- **Left.** A port that has had no client yet shows nothing by which it could be told from a random one. Beside a TCP port it is not awaited. As a program's only port it is, so that doubt fails the update.
