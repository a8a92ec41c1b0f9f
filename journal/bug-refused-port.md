# A port whose reset died with a gateway could not connect again

- **Showed.** With shared gateways and one client machine, `connect` from that port got `ECONNREFUSED` from a healthy service, for as long as the program kept the old connection.
- **Cause.** A SYN through another gateway was always taken for another machine's. The challenge ACK went the old way, and the client's reset would not have been believed.
- **Fix.** Gateways say whether a client is on their own machine. Between shared ones the challenge goes the way that the SYN came, and the reset is believed.
- **Test.** `a_port_whose_reset_was_lost_can_be_used_again_through_another_shared_gateway`, in `replica`.
- **Cost.** An address must mean one client behind all shared gateways, as the guide now says. Only machines with gateways of their own may repeat one, as before.
  If two machines behind different shared gateways do use one address and port, the second's SYN now ends the first's connection, where it used to be refused.
  No router can serve such a pair, but gateways on their own machines can, if those are told `clients = []`.
