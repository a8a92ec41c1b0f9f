# The upgrade moved `/dev/shm` to another device under a running program
Area: The kernel and memory

- **Showed.** A file there no longer had the device and inode that the program knew it by.
- **Found by** an independent check of the operator's tools.
- **Cause.** [Its own device](database-skips-fsync.md) was shown to every program at once.
- **Fix.** A program that the first release started sees it from its next start. A second check found the same for files from `memfd_create`.
- **Test.** The sandbox's `restoring::a_program_of_the_first_release_sees_no_device_change_*`.
- **Cost.** A record of a new kind, 124. A MariaDB of the first release needs `understudy restart`, as it did.
