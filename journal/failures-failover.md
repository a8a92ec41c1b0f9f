# Failures found by the failover tests

**The first `open` of a large system file stalled every client.** A program under load opened a 2 GB file in the machine's
system folders, and its connections stalled for 4.0 s with no machine at fault. The file was hashed and copied inside the call, on the
replica's only thread, and the backups then had to fetch and sync it before they could acknowledge that epoch. Now a file of 8 MB or more is
copied on another thread and stocked on the backups first, while only the thread that opens it waits: the longest stall was 36 ms.
An `execve` of such a file still copies it inside the call. Test: `the_first_open_of_a_huge_system_file_holds_up_nothing_else`.
