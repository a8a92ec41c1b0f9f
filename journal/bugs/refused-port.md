# A port whose reset died with a gateway could not connect again
Area: TCP and gateways

- **Showed.** With shared gateways and one client machine, `connect` from that port got `ECONNREFUSED` from a healthy service, for as long as the program kept the old connection.
- **Cause.** A SYN through another gateway was always taken for another machine's. The challenge ACK went the old way, and the client's reset would not have been believed.
- **Fix.** Between gateways that are told `unique_clients`, if the old client stays silent, the challenge goes the way that the SYN came, and the reset is believed.
- **Test.** `a_port_whose_reset_was_lost_can_be_used_again_through_another_shared_gateway`, in `replica`.
- **Cost.** Such a `connect` takes 2 s, since the old client is [asked first](port-clash.md). Without the setting the port stays refused, since the SYN may be another machine's.
