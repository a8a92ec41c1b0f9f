# Nothing read a checkpoint until a restart needed it
Area: Disks and files

- **Showed.** By reading. Damage to a checkpoint or a log could gather on two disks for months. After a power cut both replicas [voted and acknowledged](../decisions/voting-from-the-log.md) until their loads failed, so the service answered from one sound copy.
- **Found by** a review of the documented limits, by a model.
- **Cause.** The scrub covered memory, the program's files and base files, and not these.
- **Fix.** Every 10 to 20 minutes a thread reads the log and the checkpoint back, 4 MB a second, and checks them as a start would (`image/src/store/scrub.rs`). After damage the replica counts as no copy until it has written a whole checkpoint from memory, and it keeps none of the old files as spares.
  A finding counts only if no checkpoint has replaced those files meanwhile, so the pass needs no lock.
- **Weighed.** Acknowledging only after the checkpoint has been read would close the gap. A reboot beside a dead machine would then wait for gigabytes again, and a power cut for two reads of each service in the place of one.
- **Tests.** `read_back::*` in `image`.
- **Cost.** A replica of 200 MB reads for about a minute in each pass, and one of 2 GB most of the time.
- **Left.** Damage since the last pass, or from the power cut itself, is still found only by the load.
