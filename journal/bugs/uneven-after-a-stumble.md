# A test of drains waited for a balance that is not promised
Area: Commands and control

- **Showed.** `drains::draining_each_node_of_a_full_cluster_of_six_harms_no_client` failed once, before its load began. It waited 90 s for eight primaries on each node, and they stayed at 8, 8, 9, 8, 8 and 7.
  The host withheld 14.9 s of CPU meanwhile. That run's logs are gone.
- **Not reproduced by a plain shortage.** Eleven starts of the same 48 services were even, and all in their first term. Five of those ran beside real-time loops that took 35% of each core.
- **Reproduced** by a pause of n6 for 0.7 s, just after the start. One run of three ended in the very same counts, and stayed so. The other two were even again within 60 s.
- **Cause,** by the code. The primaries of n6 fail over to the other racks, and n6 may take none back for 30 s. Meanwhile balance gives n3 a ninth, from a node that has ten.
  In the end n3 has nine and n6 seven. They are in one rack, so they share no service, and every other node is within one of both. Balance hands over only across a difference of two.
- **Not built: a chain of two handovers.** Each costs its clients a stall, to gain one primary in eight. And it would not make the test sound, since a node that stumbles twice waits 60 s, and then 120.
- **The test was wrong.** It still demands exactly even counts if no primary has changed. If one has, it drains the cluster as it is. Its load, its drains and its verdicts are the same.
