# `read` into a mapping passed `--disk` and the file's end
Area: Disks and files

- **Showed.** A program stored 300 MB under `--disk 64M`, and each failover allowed it more. Bytes past a file's end, stored so or by the program, showed when the file grew.
- **Cause.** Only the program's own faults allocated pages and looked at the file's size. A write past the end did not clear the gap. And the supervisor's
  own bound started from what the image held.
- **Fix.** The kernel's accesses do what a fault would, or give `EFAULT` (`kernel/src/memory/guest.rs`). Growth clears the gap. The supervisor saves the
  highest limit that the service has had, and bounds the files by that.
- **Test.** `files::a_read_into_a_shared_mapping_keeps_to_the_disk_limit`, `syscalls::mapped_files::a_call_cannot_reach_past_the_end_of_a_mapped_file`,
  `bytes_stored_past_a_files_end_do_not_show_when_it_grows`, and `files_that_outgrow_the_disk_limit_do_not_raise_it_at_a_restore` in `sandbox`.
- **Cost.** A new kind of record, 131. An image without it may keep the files that it has.
