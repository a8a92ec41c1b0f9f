# After 4 GiB, a gateway's old segments passed for new
Area: TCP and gateways

- **Showed.** One of two gateways was cut off or paused during an upload, which went on through the other. It returned just as the sequence numbers had come round.
  The program read half a megabyte from 4 GiB earlier, or the connection hung. An old ACK could likewise free data that the client never got.
  In a download, a paused gateway gave the client 1,000 bytes from 4 GiB earlier.
- **Cause.** A gateway keeps segments for replay, and Linux keeps the queues of one that is paused. We send no timestamps, so TCP had only 32 bits to go by.
- **Fix.** Each packet reaches TCP with a bound on its age, and a connection takes nothing that is older than the third last GiB that it passed (`tcp/src/provenance.rs`).
  The bound has three parts. The time in the host's queue counts from when that was last found empty (`gateway/src/daemon/backlog.rs`). The gateway adds the time that it has kept the packet.
  The primary adds the time since the message was stamped, by tying the gateway's clock to its own (`delivery/src/age.rs`), which covers a pause of the gateway after stamping, or of a backup that relays.
  A new primary counts no time since [the last that the old one saw](replay-after-gigabytes.md), as its clock may be ahead, and gives a connection that was saved without milestones all three at once.
  The other direction has the same danger, since the client has no timestamps either. So a gateway drops output that may have lain in its socket for 2 s, and relayed output that brings no recent grant.
- **Test.** `returning_gateways::what_a_paused_gateway_has_kept_for_4_gib_is_not_taken_for_new`; in `tcp`, `a_segment_from_before_the_numbers_came_round_is_not_taken_for_new` and `an_ack_from_before_the_numbers_came_round_frees_nothing`;
  in `gateway`, `every_copy_of_a_packet_tells_how_long_the_gateway_has_had_it` and `output_that_may_have_lain_for_long_in_the_gateway_or_in_a_backup_is_dropped`; in `replica`, `a_packets_age_counts_the_time_that_its_message_was_under_way`.
- **Cost.** A new kind of record, for connections past 1 GiB, and a field in gateways' messages. An idle forwarding thread wakes 20 times a second. After an outage longer than a connection took for its last 2 GiB,
  its replay is dropped, and the client's own timer must bring it. Relayed output after an idle time comes 100 ms later. The cost for each packet was not measured.

The bounds rest on what leases rest on: a gateway's clock goes on while it stands still. A network that itself keeps a packet for 4 GiB is beyond them, as it is beyond Linux without timestamps.
So is the one write that a gateway has in hand if it stops between its look at the clock and the device.

At first the age left out the time in the sandbox's mailbox, while a connection's milestones grew older. By reading, a sandbox that stands still for as long as 1 GiB takes could then let an old segment in.
That time now counts too (`runtime/src/mail.rs`). A cluster did not show it with standstills of 8 and 9 s, where a GiB took 7, and a supervisor gives its sandbox up after 10.
So its test plants the milestones: `a_packet_goes_on_ageing_while_it_waits_for_the_kernel`, in `sandbox`.
The same went for a primary that stood still between reckoning a packet's age and posting it. The replica now adds that time as it hands the packet over: `a_packet_goes_on_ageing_while_the_primary_stands_still_with_it`, in `replica`.
The dropping of old output had [a bug of its own](wrong-packet-in-a-train.md).
