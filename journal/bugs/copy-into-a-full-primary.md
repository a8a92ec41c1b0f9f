# `cp` into a service whose primary's disk is full waited in vain
Area: Commands and control

- **Showed.** With the primary's file system really full, `cp` had not ended after 30 s. By the code it gives up after 60, and blames a missing file.
- **Cause.** The files reach both backups, which is enough for the command to go on. The primary can't take them, and refuses the request. Its log has room, so nothing tells it to make way.
- **Fix.** A primary that is asked for the same copy again a second later, and still lacks its files, hands over as one with a failing disk does. So does one whose `update` waits for files.
  It does so once for each, since no node may have them (`replica-process/src/service/missing_files.rs`).
- **Test.** `disks::a_file_can_be_copied_in_while_the_primarys_file_system_is_full`. The `update` has only the unit test beside the rule.
- **Cost.** A second and a handover. The full node then can't take the epoch with those files, so the service has two current copies until it is replaced or has room.
