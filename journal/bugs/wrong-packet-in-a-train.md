# A gateway could put one client's bytes into another's connection
Area: TCP and gateways

- **Showed.** By reading the fix for [old segments](old-segments-after-wrap.md), and then in the test. It takes a gateway that is 2 s behind with its output, and has a lease.
- **Cause.** Segments that follow each other are written as one train, under the first one's header. The gateway looked whether the next packet fitted, and then admitted it.
  But admitting had come to pass over packets that had expired. If the one that fitted expired just then, the payload of whichever came after it went into the train.
- **Fix.** Admitting gives the next packet or nothing. Expired ones are dropped only between trains (`gateway/src/gateway.rs`).
- **Test.** `a_packet_that_expires_in_the_middle_of_a_write_lets_no_other_take_its_place`, in `gateway`.
- **Cost.** None.
