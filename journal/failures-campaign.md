# Failures that the campaign found

**A reset, or an endless stall, after a gateway died.** One connection of eleven stalled for 8.2 s, until an isolated gateway came
back. Its client had closed its window, and the update that reopened it was lost with the gateway. The service probed, but a probe
is a bare ACK, and the primary followed up only packets with data: so it kept sending them to the dead gateway. Keep-alive probes
went the same way, and a test then showed idle connections being *reset*. Now every packet is followed up.
Test: `gateways::probes_of_idle_connections_find_the_gateway_that_is_left`.

**A lossy primary kept its place.** With 30% loss on its machine it was never silent for 200 ms at both backups at once, but its
epochs took seconds: a stall of 3.3 s, with two healthy backups standing by. Heartbeats are now numbered, and a primary is suspected
when 4 of its last 24 are missing while none of the other backup's are. Counting beats against the clock would blame a busy machine,
and without the comparison, loss everywhere would depose one primary after another. A machine that has only just mended may still be
deposed once. Test: `replica_process::a_primary_whose_machine_loses_many_packets_is_replaced`.

**A failing replica waited for its disk.** Its program was killed during a 4 s sync. On the way out it joined the disk's thread, so
the backups took over only when it had been found stuck, 1.6 s later, and the stall came to 3.1 s. It now exits without tidying up.
Test: `replica_process::a_replica_that_fails_does_not_wait_for_its_disk`.
