# A long copy between files could be torn, or made twice
Area: The kernel and memory

- **Showed.** An `lseek` of the sink in the middle of `sendfile` or `copy_file_range` sent the rest elsewhere, and `O_APPEND` made them fail after writing. Two copies at once between the same descriptors made 33 MB of 16.
- **Cause.** A copy took no claim between its turns, as [a long write](torn-long-writes.md) does. The doubling came with the fix that has a copy remember where it began to read.
- **Fix.** A copy into a file keeps a claim while it pauses, and one that has only waited for another begins after it.
- **Test.** `syscalls::long_copies::*`.
- **Cost.** Other writers of that file wait for the whole copy.
- **Tried against it.** Four copies crosswise between two files, and a copy that is killed, stopped, interrupted, cut off at its source or by `RLIMIT_FSIZE`. All held, with restores too.
