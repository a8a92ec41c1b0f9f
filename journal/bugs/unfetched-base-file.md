# One bad disk held a service whose program had just opened a system file
Area: Disks and files

- **Showed.** An independent check of real file systems found it. The primary's disk turned read-only, died or hung just after the program had first opened a system file.
  Two sound backups were there, and neither took over: the service held for 110 s, until that node was rebooted. It took 5 of 11 such faults on a read-only disk. Nothing was lost.
- **Causes.** The epoch names a new base file, and a backup acknowledges nothing more until it has fetched that.
  1. The primary's daemon set the mode of the service's folder before each upload. That fails on a read-only disk, and waits on one that hangs.
  2. The primary still answered, so its backups trusted it. It could not hand over, since neither had its whole log.
  3. If one backup had got the file in time, the other still asked only the primary. With the primary's disk gone, a commit needs both.
- **Fix.** An upload writes nothing. A backup whose fetch has failed asks the other nodes too. And one whose primary has failed it for 300 ms trusts that no more, until its log grows again.
  As with any other doubt, it takes both backups to elect. They have all that is committed, and the new primary opens the file for itself.
  Such a primary hears the call for pre-votes, and its answer used to end the campaign before the other backup's came. It no longer does.
- **Tests.** `base_files::a_primary_that_gives_no_backup_*` and `base_files::a_backup_fetches_from_the_other_*`, the image's `blobs::a_portion_that_exists_*`, and `replica`'s `a_primary_is_replaced_only_while_*`.
- **Result.** On ext4 that was made read-only, shut down or frozen, 20 faults took 0.2 to 1.9 s. Without the fix the first two tests get no answer at all.
- **Cost.** If both backups fail to fetch for a reason of their own, the service fails over in vain. It was held then anyway.
  A fetch that gets no answer at all, as when even reads hang, counts only after its 3 s.
- **Not built.** A primary that gives up by itself when no backup gets on. It can't tell that from the fetch of a large file, which its successor would only begin again.
