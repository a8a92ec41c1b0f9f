# A disk that was full for 8 s stayed full, of the replica's own files
Area: Disks and files

- **Showed.** A service of 100 MB changed 30 MB a second, on disks of 460 MB. Another file filled one for 8 s. The replica then ended with 200 MB of log and half a checkpoint, for good. In `memory` mode, with all three filled so, the next failover held the service.
- **Found by** an independent check of the replicas, by a model.
- **Cause.** Only a checkpoint frees the log. The backlog was written first, up to the image's size of it, and took the checkpoint's room. Both then tried for ever, beside spare files of 100 MB.
- **Fix.** The store asks its file system for the room that is left, and sets aside that of the next checkpoint (`image/src/store/room.rs`).
  - The log waits for a checkpoint that it would leave no room, which is then hurried. A vote waits too.
  - The replica hands over no more backlog than fits, and gives a disk that is further behind the image. A backup that is still loading takes no more than fits either.
  - Any write that finds the disk full deletes the spare segments, and the files of checkpoints that are not being written.
- **Weighed.** A flag that is set by a failed write, and lasts until the next checkpoint, needs no question to the file system. But a reboot forgets it, and a large service would stall for its next checkpoint long after the disk had room again.
- **Tests.** `a_checkpoint_that_finds_the_disk_full_*` and `after_a_full_disk_*` in `image`, and `a_disk_with_no_room_for_its_backlog_*` in `replica`.
- **Cost.** One `fstatfs` for each megabyte of log, which the jail now allows. With under 32 MB to spare beyond a checkpoint, a replica acknowledges nothing while that is written.
- **Left.** Each replica counts the same free bytes as its own. A disk that is too small for their checkpoints together, or for the next whole one, still stays full until a replica is moved.
