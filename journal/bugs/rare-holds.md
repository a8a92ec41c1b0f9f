# A few simulated storms end in a wait, or in a recovery that is given up
Area: Replication

- **Showed.** Five of 300,000 fresh seeds. In 640070246 and 640088871 a client waited over 3 s, 640085703 and 640095836 were not protected again, and in 640021291 the recovery yielded to a better copy.
  Four runs of a later 200,000 did the same: 660000541 in two mixes, 660016798 and 660003121.
- **Found by** the simulator.
- **Cause.** Known only for 640095836. Two disks were lost, and the old primary, which goes on cutting epochs alone, got ahead of the copy that the recovery had chosen. That gave way, and nobody gave the order again.
- **Later.** A suspended primary cuts no epoch, and the controller starts over by itself, so that cause has gone with [timelines](../decisions/no-timelines.md). Those seeds now play other runs, so their passing shows nothing about the other causes.
- **One more cause.** In 2002774 and 2011173 a primary in `memory` mode handed over during a change of members, and a reboot left its successor unable to win. Only the old primary could rally, and it waited out the successor's candidacy, which had doubled to 4.8 s.
  It no longer waits for a candidate that has asked about a later term. Test: `seeds::a_service_is_protected_again_*`, which is no longer marked.
- **Slow syncs.** In 3 of 10,000 runs of `slow-syncs`, a client that only listens waited just over 3 s after a reboot beside a lost machine. In the one that was traced, syncs took 399 ms, and its next message needed a fifth.
  The rebooted node also took a second to suspect the lost one, and could not rally before. It now does so once it has heard the survivor for 480 ms.
- **Open.** None of 10,000 runs then passed 3 s, but the longest wait was still 2.89 s. That is too few runs, and too near, to call it mended. Test: `seeds::a_client_that_only_listens_*`.
- **Another cause.** In 1 of 30,000 runs of `lost-etcd` (3029191), a client waited over 3 s after a suspension of about 11 s was lifted. The primary released 50 packets by way of a backup, with a grant from before the suspension,
  and the gateway refused them all as too old. It reports on its last 32 packets only, and the primary took the earlier ones to have arrived, since a later one had by the same way. The program's own timer had backed off beyond 3 s.
  A packet that is relayed with a stale grant, or kept from a gateway that is not enrolled, now counts as lost until the gateway says otherwise. That alone makes the seed pass. Test: `a_burst_that_a_backup_passes_on_*`, in `replica`.
- **A split vote, open.** In 830003100 of `slow-syncs` all three processes were killed, with syncs of 398 ms. Two stood in the same instant, and each outbid the other once, at two syncs a term. A client that only listens waited over 3 s.
- **Two more, open.** Of 222,000 fresh runs on 1124338f, two had a wait of over 3 s after the storm. Neither cause was traced.
  In 990009824 of `lost-etcd`, a suspension had been lifted and the primary served, but one client got nothing. In 990019685 of `old-disks`, a disk was rolled back as a handover began, and no primary came.
  Test: `seeds::clients_are_served_in_time_after_two_rare_storms`.
- **The marked seeds play other runs** since the simulator has had [the real TCP and primary](../decisions/simulator-on-real-parts.md), so their passing shows nothing.
- **A far gateway's long freeze.** In 6501266 of `old-bytes`, a gateway 80 ms away woke after 5.7 s with messages that it had stamped before. All input was then up to 1.3 s late, and a client that gives up after 0.36 s got no answer for 3 s.
  That looks like what is left of [the lag that a standstill feigns](../decisions/simulator-on-real-parts.md#fresh-seeds). It was not traced further. Test: `seeds::impatient_clients_are_served_in_time_*`.
  In 6700823, both gateways and a node had stood still. Both were [later traced and mended](lost-last-requests.md#the-stalls-behind-a-far-frozen-gateway), and the pinned seeds removed.
