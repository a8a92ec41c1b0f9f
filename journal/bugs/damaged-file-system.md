# A flipped bit in a file system's own records was never repaired
Area: Disks and files

- **Showed.** On ext4, with one bad inode or folder on one node, its replica failed every second. After a power cut the service held for that node, beside two sound disks.
- **Found by** an independent check of the core.
- **Cause.** The daemon walks a replica's folder before each start, and gave up at any error, so the replica never came to set its store aside. A base file that could not be looked up could not be removed either.
- **Fix.** The daemon sets such a store aside itself. When a replica keeps failing, or a fetch fails, it makes each damaged folder anew, with all that can be moved (`image/src/mending.rs`).
- **Later.** An independent check of this fix found six more places: the inodes of a store, an assignment and a service's folder of base files, and three folders that all services share. The same rule now covers them.
  An independent check of that found that it cut running replicas off from their folders of base files. Such a process is now replaced.
- **Test.** Most of `file_systems`, on real ext4.
- **Cost.** What is damaged takes its room until `fsck` has run. The tests need loop devices.
  A crash in the middle of mending leaves the rest in the old folder, and that replica is then copied anew, like one whose disk is lost.
- **Left as it is.** Damage further up, to the node's folder or its list of replicas, makes those as good as a dead machine's.
- **Tried in vain.** A folder whose names are damaged can't be moved to another parent, where rubbish is collected. It can be renamed.
