# A fault of a node can lose a last request beside near gateways

A last request is one that its client sends together with a reset. Nobody has acknowledged it, and its client can't be asked about it. So it is lost once [the horizon](horizon.md) takes it for stale.

- **Found by** the simulator's mix `old-bytes`. [Its journal](simulator-on-real-parts.md#fresh-seeds) has the numbers.
- **In a failover of under 1 s** (seed 5002036). One gateway was 10 ms further away, and its lease had run out. Input goes on 3 ms after the other gateways have replayed, so newer requests went in first.
  That rule is [older than the horizon](leases-that-end-early.md), under which a late replay loses more than its place.
  To wait at least 50 ms for each gateway should mend it, and would add that to every failover beside a listed gateway that is dead. It was not tried.
- **After a standstill of the primary of under 2 s** (seed 6003396). No replay follows one so short, so the gateways' messages go in as they are read.
  A gateway dates a packet by the last look that found its queue empty, which was 64 ms earlier here. The request was late through the standstill, and other input may have been over 50 ms newer than that date.
  To judge such a first copy by a later date would use up the margin of the order's 0.1 s. It was not tried.
- **Nine other seeds** were sorted by their traces' first lines only. After a busy primary, each lost request was a first copy that was dated 59 to 71 ms early. After a failover, each was a repeat, beside a gateway 10 ms away.
- **Open.** Test: `seeds::no_brief_fault_of_a_node_loses_a_last_request_beside_near_gateways`.
