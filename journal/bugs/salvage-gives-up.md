# Salvage gave up beside a sound checkpoint
Area: Disks and files

- **Showed.** After one flipped bit in `format`, or in the inode of one segment, `recover` said "nothing usable". All 100 lost writes were in the checkpoint.
- **Found by** an independent check of storage, by a model.
- **Cause.** Salvage shared a start's reading, which ends at the first file that fails. It excused only a gap in the log.
- **Fix.** It searches for the latest sound state (`image/src/store/salvage.rs`). It mends a flipped bit in `format`, or takes the salt from the new `format.copy`, or does without the log.
  It passes over a segment that can't be opened, and shortens the chain until it loads. A damaged page counts only if the log has not replaced it.
  A second store that is set aside is kept beside the first, if it has a checkpoint.
- **Test.** `salvage::*` in `image`, which flips bits in, cuts short and removes each file in turn.
- **Cost.** A chain may be loaded once for each of its files. After a shortened chain, the log is taken only as far as its term goes: the lost file may have been a copy of another history.
- **Later.** An independent check of this fix, by a model, found two losses that it had brought. Entries with no epoch stood for a lost copy, so an empty image passed for the newest. And an increment in the log was laid over an older state than its own.
  A log now counts only as far as it follows its checkpoint with no gap, and an increment only if the entries before it reach what it rests on.
