# Four ways in which a program could believe that data was on disk
Area: The kernel and memory

- **Showed.** With `--durability memory`, output waited for no disk after a write with `O_DIRECT`, a `sync_file_range` that waits, or `fallocate` on an `O_SYNC` file.
  And `MAP_SYNC` was granted to a plain `MAP_SHARED`, so a program could think that its stores need no call. No server is known to have lost data so.
- **Found by** review of every way to sync, after [MariaDB's lost commits](database-skips-fsync.md).
- **Cause.** The kernel kept to what the manual promises. On a disk with a safe cache the first two do save data, and some servers can be told to count on that. Linux's disk file systems honour the third, and refuse the fourth.
- **Fix.** The three mark their epoch as `fsync` does (`kernel/src/fs/regular.rs`, `calls/storage.rs`). `MAP_SYNC` is refused for any file outside memory.
- **Test.** `syncing::*`, in `sandbox`, of which five failed. Ten more ways were right, and now have a case: `syncfs`, folders, `splice`, `copy_file_range`, Linux's AIO and others.
  `syscalls::memory::a_mapping_that_needs_no_syncing_is_refused`. `io_uring` and the `FS_IOC` requests fail, so they promise nothing.
- **Cost.** In `memory` mode, a server that writes with `O_DIRECT` waits for two disks more often.
