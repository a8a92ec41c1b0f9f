# inotify reported a hard link under another name
Area: The kernel and memory

- **Showed.** A write through a file's second name was reported under the first, in that one's directory.
- **Found by** an independent check of system calls, by a model. A comparison with Linux added missing events: for `fallocate`, listing a directory, `execve`, using a FIFO, and a file that has lost its name. Setting only one time gave `IN_ATTRIB`.
- **Cause.** An inode remembers one name, and an open file had none.
- **Fix.** Each report says by which name its file was reached (`kernel/src/fs/via.rs`). A file that is opened by another name than its inode's has a record, which follows a `rename`.
- **Test.** The last four cases of `syscalls::file_events`.
- **Cost.** One kind of record. A file that is open in an image of state version 2 is reported as before.
- **Left.** `/proc/self/fd` shows the inode's name. If that name is removed and the file is opened by another, those that were opened by the first are reported under the second.
