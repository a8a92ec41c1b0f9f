# Two rolled-back disks forgot answers once the gateways had restarted
Area: Security

- **Showed.** With the third copy behind, two nodes came back on old snapshots of their disks, and the gateways restarted too. The service went on from the snapshot, and told nobody.
- **Found by** the simulator. It was listed as a loss that no fix could end, until a model's review of those claims doubted that.
- **Cause.** A gateway kept its positions only in memory.
- **Fix.** It saves them each second in which they have changed, and less often with thousands of services (`control/src/routes/positions.rs`). After a restart it is as a gateway that has been cut off since that save:
  it stops a rally whose best log is shorter, and refuses a primary that lacks the position. It still vouches only after a new grant.
- **Test.** `old_disks::two_old_disks_hold_the_service_though_the_gateways_have_restarted_too`. Four tests that need gateways which know nothing now delete that file as well as restart them.
- **Also tried.** The simulator's gateways still forget at a restart. With a patch that had them save every 300 ms, 8,400 seeds of six mixes passed, so the saved positions held no service wrongly there.
- **Cost.** Two small files and three syncs a second on a busy gateway's disk. A restart no longer clears a position that a hostile replica has made up: delete `positions` too.
- **Left.** A snapshot from the last second before all gateways lost power is not noticed. To close that, each answer would have to wait for a gateway's disk.
