# An export could show a history that the service had given up, or would
Area: Replication

- **Showed.** After `recover --trust-disks` on an old disk, `export` took the copy that the service had gone on without, and said nothing. And an export could have epochs that no witness knew of,
  which a majority with one old disk would then forget.
- **Cause.** A backup was taken to be far enough by its index alone, and an abandoned copy often has the higher one. It then exported whatever it had applied by that time.
- **Fix.** The primary commits an epoch with a witness and names its term and index, and the backup must have come as far. Nothing is written until the same primary has committed another. If it has changed, the command starts again.
- **Test.** `old_disks::a_copy_that_the_service_went_on_without_is_not_exported`, `old_disks::an_export_that_has_no_witness_says_so`.
- **Cost.** One more epoch and one more call for each export. A node's answer to that call has changed.
