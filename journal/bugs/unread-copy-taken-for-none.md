# `recover --accept-loss` passed over a copy that it could not read, and deleted it
Area: Disks and files

- **Showed.** The newest copy was in files that were set aside, and took 40 s to read. An operator interrupted `recover`, and ran it with `--accept-loss`. It said "nothing usable", and 100 of 100 confirmed writes were lost.
  The same came of a base file whose only holder was cut off for 25 s.
- **Found by** an independent check of storage, by a model.
- **Cause.** The first reading still had the folder's lock. `Salvage::beside` turned every error into "none", and the node kept that answer. The old service's removal then deleted every folder.
- **Fix.** An error is "unknown". Such a node doesn't report that it has stopped, so the controller waits, and the node tries again. One thread reads for all who ask, with no lock (`node/src/daemon/appraisal.rs`).
  A node that lacks a base file reports whom it could not ask, and the controller waits while one of those is up.
  The old service's tombstone names the chosen copy. A node deletes its own only if it is known to be no newer, and otherwise moves it to `kept/`.
- **Tried in vain.** Telling a peer's refusal from its silence by the fetch's own error, which comes wrapped. The peer is now asked once more. The test of the cut failed, since the wiped node was awaited too.
- **Test.** `salvage::*` among the cluster tests, and `files_that_this_release_cannot_read_*` in `hosting`.
- **Cost.** A lasting error holds the recovery up until that node is stopped. Kept files take room, and hold the program's memory, until an operator deletes them.
- **Left as it is.** A peer that can't read a base file closes the connection, like one that lacks it.
- **Not taken.** Letting the node decide whether a silent peer is down. It can't tell that from a cut, and a recovery must be able to do without a dead machine.
- **Later.** A plain file in a store's place then counted as a disk that fails, so `only_recover_has_a_daemon_read_*` failed. It is now known to hold nothing.
