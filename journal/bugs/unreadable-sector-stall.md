# One unreadable sector held clients for over 3 s after a power cut
Area: Disks and files

- **Showed.** `disks::one_disk_may_have_an_unreadable_sector_after_a_power_cut_of_all` waited 3.2 s, in the first whole run on [disks whose reads take time](../decisions/disks-of-their-own.md).
- **Cause.** After a failed read, the store read that whole segment again, one block at a time and past the cache. That took 2.7 s, and the other two replicas waited to compare logs.
- **Fix.** It halves what it can't read, so one bad sector in 4 MB costs 21 reads, and not 1,024.
- **Test.** That one, unchanged.
- **Cost.** The bad sector is tried about twelve times, and not twice. That is worse on a disk that takes seconds to fail a read. A file that is all unreadable takes twice the reads.
