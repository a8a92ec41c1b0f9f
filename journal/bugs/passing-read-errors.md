# Three seconds of read errors cost replicas their memory and stores
Area: Disks and files

- **Showed.** All three disks gave `EIO` for 3 s. Two or three replicas ended, and set their sound stores aside. The service held until `--accept-loss`.
- **Found by** an independent check of storage, by a model.
- **Cause.** Any failed read of the page file was damage at the first try. All replicas read the same region back for the same epoch, so they failed together.
  A start, and the check of a base file, made the same mistake.
- **Fix.** An error is damage only if it lasts while other reads succeed. For a page that takes 100 tries in 10 s (`image/src/files/doubt.rs`), and until then the disk counts as failing.
  A primary whose program needs the page steps down, and doesn't stand until it can be read. A backup waits in the middle of its epoch.
  A load is tried twice, with other reads before and after (`image/src/store/unread.rs`). A base file that can't be read counts as missing, and stays until a sound copy replaces it.
- **Later.** With that, an increment whose pages could not be read went into the log cut short, and counted as saved. The damage had used to end the process first. The writer now waits for the pages.
- **Test.** `read_errors::*` in `image` and among the cluster tests. The faulty disk has a new state, `down`, in which reads fail too.
- **Cost.** A bad sector in the page file keeps its replica out for 10 s longer. One in the log or checkpoint is loaded twice. A page file that gives no read at all is never set aside, and its replica is replaced like one on a failing disk.
- **At a start.** That doesn't pause between its two tries, so an error in one file that lasted for both set a sound store aside for good. On two replicas after a power cut, the service held until `--accept-loss`.
  Now the verdict leaves a note in the folder. The replica starts empty as before, so nobody waits for it, and a thread reads the old files until all have been read. If the replica is then still empty, has no primary and is not suspended,
  it restarts on the old store (`hosting/src/second_chance.rs`). The empty one had another name and has acknowledged nothing, so this is like a reboot. In the test, the first answer comes 2.4 s after the error's end.
  Tests: `read_errors::stores_that_could_not_be_read_*`, and `a_store_that_a_start_gave_up_*` in `image`. They replace a marked test which asked that the start itself wait out an error of a second.
- **Left.** Real damage still costs the replica its memory.
- **Tried in vain.** A pause of 10 s there. After a power cut the others wait to hear what this replica has, so `one_disk_may_have_an_unreadable_sector_*` stalled for 11.5 s.
- **Not taken.** Putting the epoch back, so that the backup's loop goes on. The consensus core counts it as applied by then, and would promote or copy an image that lacks it.

## The page file

- **Showed.** An independent check of the stores, by a model, gave one block of the page file `EIO` on two replicas for 25 s after a power cut. Both stores stayed aside, in 2 runs of 2.
- **Cause.** Only a start's own verdict left the note by which a store is put back. And if the third replica was the primary, it gave the empty ones a copy at once. That ended their second chance, though without a majority they could get no seat.
- **Fix.** The page file's verdict leaves the note too. The second chance lasts until the replica has a seat. A copy that it has got is set aside in its turn, so a recovery loses nothing by the exchange.
- **Tests.** `read_errors::stores_with_a_page_that_could_not_be_read_for_long_are_used_once_it_can` and `stores_with_a_page_that_for_long_only_the_primary_could_read_are_used_once_they_can`, and `a_page_that_stays_unreadable_*` in `image`.
- **Cost.** A node may hold one more copy until its replica is repaired.

## A restart in between

- **Showed.** An independent check, by a model, restarted two such replicas after they had got their copies. In both modes the service still held 25 s after the errors had ended.
- **Cause.** Only a process that began empty watched the old store, since one that began with a copy could not tell whether that had had a seat.
- **Fix.** It can tell. A voter's id carries its store's name, so the log's own membership says whether this store has a seat. Every process now watches, until it has.
- **Test.** `read_errors::stores_that_were_set_aside_are_used_though_*`. It first failed in 2 runs of 20, waiting for copies that nobody could give: the power cut had torn the sound node's last write, so a victim had led. It now waits for them only if the sound node has led.
- **Not taken.** A note in the new store's folder, removed durably before the replica acknowledges a membership that names it.
