# Sound replicas could not load their own logs
Area: Disks and files

- **Showed.** A program appended 900 MB of text, and all three machines lost power. The replicas called their stores damaged, or ended at every start.
  In `memory` mode two slow or full disks ended both backups with no other fault.
- **Cause.** Applying an epoch failed once 768 MB of files waited for the disk, and nothing ever waited for that disk. Epochs are compressed, so a short log
  could stand for far more. An increment was even replayed before the page file was open, and every error of a replay counted as damage.
- **Fix.** Applying no longer fails for a backlog. The replica applies eight epochs at a time, and while its image is backlogged it applies and acknowledges nothing,
  and takes only 16 MB of entries (`Input::Backlogged`). A new primary runs the program once its image has caught up. The page file is open during a replay, which waits for it.
  Files written since the last checkpoint count towards the next.
- **Test.** `files::a_short_log_that_stands_for_more_files_than_memory_holds_is_loaded_and_asks_for_a_checkpoint` in `image`;
  `backlogs::a_backup_whose_disk_is_full_falls_behind_and_catches_up_with_the_same_process`; `backups_whose_files_wait_for_their_disks_hold_the_primary_back_in_both_modes` in `replica`.
- **Cost.** In `memory` mode a program now writes files no faster than one backup's disk takes them. A service that writes much is checkpointed more often: after 256 MB of files,
  or twice its heap if that is more. Neither was measured. A replica whose log has an increment and over 256 MB of files before it does not finish loading while its disk is full.
- **Tried against it.** A program rewrote 100 MB of plain files through 25 rounds of slow, full and failing disks with crashes, pauses, power cuts, damaged base files, `cp` and `export`, in both modes. Nothing was wrong or lost.
