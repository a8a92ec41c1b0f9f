# `--connect-to HOST:PORT` opened every UDP port of that host
Area: Security

- **Showed.** A program sent a datagram to its allowed port, where nothing listened. After the ICMP error it could send to any port.
- **Cause.** Anything but TCP from a host made that host a client, which may always be answered.
- **Fix.** Only a datagram or a ping does, and a datagram may be answered only at the port that it came from.
- **Test.** `a_service_answers_a_datagram_only_at_the_port_that_it_came_from`.
- **Cost.** A confined service that answers at another port of its client must name that in `--connect-to`.
