# The tests' disks could not fail as real ones do
Area: Testing

- **Showed.** Every test passed, though [an unreadable sector](unreadable-sector.md) held a service, and a primary on [a really full disk](really-full-disk.md) could not be drained.
- **Cause.** The faulty disk gave no error for a read, and was full only for a replica's store, never for its daemon. A local machine kept the host's boot id through a power cut, so its base files were trusted without a look.
- **Fix.** The faulty disk can make a byte unreadable, and a file or folder impossible to open. Some tests give their nodes small real file systems, and fill those. A local power cut leaves base files untrusted, as a new boot id would.
- **Test.** `disks::one_disk_may_have_an_unreadable_sector_after_a_power_cut_of_all`, and `disks::a_primary_whose_file_system_is_full_*`.
- **Cost.** None to the system.
