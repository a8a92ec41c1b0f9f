# An earlier connection's last ACK took another machine's route
Area: TCP and gateways

- **Showed.** Two machines had one private address. The first had used a port and closed in order; the second now subscribed from it. After a drain the subscriber heard nothing, and was reset.
- **Cause.** The first machine's gateway replayed its last ACK. The primary gave the route to whoever had sent any segment, and so believed that machine's reset of our next packet.
- **Fix.** A route keeps the position at which its gateway saw the client, and carries only packets that are near it. A far segment becomes a rival, and the service's next packet decides (`delivery/src/routes.rs`).
  TCP itself [no longer believes](foreign-reset.md) that reset either.
- **Test.** `a_segment_of_an_earlier_connection_takes_no_route`, in `replica`.
- **Cost.** A route takes about three times the memory. Speed was not measured.
- **Tried against it.** A segment with neither SYN nor ACK had no position, and so was near to every connection. Another machine with the client's address could take the route with one, and be sent the service's next bytes. It now takes none: `a_segment_that_acknowledges_nothing_takes_no_route`.
  Such a machine could still [guess a position](guessed-position.md).
  A datagram between the same ports had no position either, and took the route in the same way: on a local cluster, a subscriber to Redis then got nothing more. Datagrams now have routes of their own:
  `datagrams_and_a_connection_between_the_same_ports_each_keep_their_route`.
