# One unreadable sector held a service after a power cut
Area: Disks and files

- **Showed.** With `EIO` on reading one log file, that replica ended at every start and never answered the rally. An unreadable base file was never replaced.
- **Cause.** Only wrong bytes counted as damage. An error from a read counted as a disk that might get better.
- **Fix.** `EIO`, `EBADMSG` and `EUCLEAN` from a read are damage, and no other error is. A log is read block by block past them, so that it can be salvaged. The faulty disk gives such errors,
  and a local power cut leaves base files untrusted, as a new boot id would.
- **Test.** `store::a_sector_of_the_log_or_the_checkpoint_that_cannot_be_read_is_damage` and `blobs::a_blob_that_cannot_be_read_counts_as_missing_and_can_be_replaced`, in `image`.
- **The same, elsewhere.** Such an error from opening `pages`, or from listing the folder, was still not damage, so that replica too ended at every start. Now it is.
  The test is `store::a_file_or_the_folder_that_cannot_be_opened_is_damage`. A folder that can't be listed [can't be deleted either](undeletable-damage.md).
- **Cost.** A read that fails only once costs the replica a copy.
