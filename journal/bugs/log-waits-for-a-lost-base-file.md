# A log that waited for a lost base file never got on
Area: Disks and files

- **Showed.** A primary lost a new base file before its disk or any backup had it. With one backup dead, the service held for good, though nothing committed needed the file.
  With both alive they went on, but after a second election the old primary never came back.
- **Cause.** The log takes nothing after an entry until that entry's base files are durable. It stops waiting when the entry is replaced. But a replica must save its vote before it may say where
  its log differs, and an image is installed only once earlier syncs are done. Both were queued behind the wait. And its log in memory was the longest, so it voted for nobody.
- **Fix.** A replica whose log has waited 3 s for a base file ends. The next process starts from the disk, which never got that entry, and has acknowledged no such entry as saved.
  With `--durability memory` it ends only while it follows a primary, since its memory may otherwise be the only copy of an answer.
- **Test.** `base_files::a_base_file_that_is_lost_before_its_epoch_is_committed_does_not_hold_two_replicas`, and `base_files::a_replica_whose_log_waits_for_a_base_file_that_no_node_has_comes_back`.
- **Later.** That wait in `memory` mode. A base file that no other node has can only have come from this machine's system folders, since an operator's files go to all nodes first.
  So a replica that has waited those 3 s and may not end takes it from there again, and checks its hash (`sandbox/src/base/sources.rs`). It remembers the last 4,096 paths for that.
  Test: `base_files::a_lost_base_file_does_not_hold_two_replicas_in_memory_mode`.
- **Later still.** If the machine's own file had changed in those seconds too, the bytes were nowhere, and the service waited for its third node. The former primary now takes back the epochs of its own term that it never
  counted as stored by a quorum, and keeps its memory and its vote (`replica/src/election.rs`). That is what a restart does in `disk` mode. It waits until a quorum is heard, since its disk has them until the next term replaces them.
  Tests: `base_files::a_base_file_that_the_machine_has_lost_too_does_not_hold_two_replicas_in_memory_mode`, `restart_tests::a_former_primary_takes_back_*`.
- **Lost after it was saved.** An independent check of the core spoiled the file once the primary's disk had taken its epoch. Both remedies waited for a log that was blocked, so two replicas held in either mode.
  They now also follow any 3 s without a base file. Test: `base_files::a_base_file_that_is_lost_after_the_primary_has_saved_its_epoch_does_not_hold_two_replicas`.
- **Cost.** A replica is restarted in vain if the file was on its way, but took longer.
- **Not tried.** Writing a vote ahead of the waiting entries. Syncs would then end out of order, which the replica and its marker rely on not happening, and the longer log would still hold two replicas.
