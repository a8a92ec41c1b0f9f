# Damage to a log's last batch passed for a torn write if the next write was torn too
Area: Disks and files

- **Showed.** In a unit test only. One sector of the last synced batch was bad. A power cut had let the next batch land, but for its headers. The store started without the synced batch, and reported nothing.
- **Cause.** The next batch overwrote the [double](last-batch.md) that would have mended the damage. With neither copy whole and no later header, the bytes were those of a batch that was never synced.
- **Fix.** Batches take turns at the two ends of a segment. So a double is overwritten only by the batch after next, and by then a whole batch proves that its own was synced.
- **Test.** `store::damage_to_a_synced_batch_is_mended_even_if_a_power_cut_has_torn_the_next`, in `image`.
- **Cost.** A segment is left one batch sooner. A spinning disk has to seek a few megabytes for each flush, which was not measured. Of a segment that is cut short, less can be salvaged.
- **What no log can notice.** A disk that loses every copy of its last write holds just what it held a moment before, or what a torn write leaves. It is an old disk, which only the other machines can tell.
