# `run` chose a node whose disk was full
Area: Disks and files

- **Showed.** With one of four disks filled by another file, each `run` failed with "No space left on device" if that node was to be the primary. Having no services, it always was. As a backup, it made each `run` take 47 s.
- **Found by** a guess, and then a trial on a small file system.
- **Cause.** Placement knew a disk's size and what replicas use of it, and not what is free.
- **Fix.** A node says in its record when less than 8 MB is free (`node/src/agent/record.rs`). It then counts as short of disk for any new replica. Those that it has are not moved for that.
- **Test.** `disks::a_node_whose_file_system_is_full_gets_no_new_service_*`.
- **Cost.** One more field in a node's record. With three nodes and one of them full, `run` is refused.
- **Limits.** That takes up to 2 s to be known. A `run` in that time, or one whose files are larger than what is free, still fails, says why, and leaves nothing behind.
