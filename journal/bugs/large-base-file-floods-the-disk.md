# Storing a large base file held up commits for seconds
Area: Replication

- **How it showed.** `the_first_open_of_a_huge_system_file_holds_up_nothing_else` had a request wait 3.09 s. For the 25 s in which three nodes stored a file of 2 GB, the median wait was 1.1 s.
- **Cause.** The file went into the page cache as fast as it could be read, and reached the disk in bursts of hundreds of megabytes. Each flush of a log queued behind one.
- **Fix.** Beyond its first 32 MB a base file is synced every 2 MB, or every 16 on a disk whose flushes are slow. Its zeros become holes, as in the store of system files.
- **Each by itself,** in one run on a shared disk in memory. With the steps alone the longest wait was 665 ms and the median 29, and the test took 56 s in place of 34. With holes too it was 274 ms, and 13 s.
- **Cost.** A large file takes longer to store, since its syncs no longer overlap with the backups' fetching it.
- **Tests.** That one, and `a_large_blob_is_whole_though_its_zeros_take_no_room`. The first one's file was nearly all zeros, which hid the steps. With 2 GB of noise its longest wait was 336 ms, and it took 61 s. It has not been run so with the steps taken out.
