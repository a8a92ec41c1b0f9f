# A path MTU under 576 hung a download
Area: TCP and gateways

- **Showed.** With a path MTU of 552, no full segment ever arrived.
- **Cause.** Segments never shrank below 576 bytes with their headers, and may not be fragmented.
- **Fix.** They shrink to what the path names, down to the 64 bytes of data that a peer may ask for anyway.
- **Test.** `a_path_that_takes_only_small_packets_gets_them`, in `tcp`.
- **Cost.** Someone who sees a connection's numbers can make its segments that small with a forged ICMP message. A path MTU under 104 still carries nothing.
