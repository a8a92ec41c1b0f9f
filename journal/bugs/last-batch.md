# Damage to a log's last batch passed for a torn write
Area: Disks and files

- **Showed.** One flipped byte in the last batch that a replica had synced, and it started without those entries, and without knowing that it lacked any.
- **Cause.** Only a later batch proved that an earlier one had been whole.
- **Fix.** A batch of up to 256 kB is written twice in a row with one flush, so that either copy will do, and the [batch after next](damage-beside-a-torn-write.md) overwrites one of them. A larger one counts as durable
  only once an empty batch has followed it, so that damage to it is noticed. The same goes for a last batch that a restart finds only once, as in a log of an earlier release.
  A slow disk gets [larger batches twice](first-backlog.md) too.
- **Test.** `store::damage_to_the_last_synced_batch_is_mended_or_reported_and_never_taken_for_a_torn_write`, in `image`.
- **Cost.** Small batches write twice the bytes, and large ones take a second flush. Neither was measured. An earlier release takes the double for damage, so there is no way back to it.
  A disk that loses both copies, or the whole end of a file, looks like an old disk, which only the other machines can notice.
- **Tried in vain.** On paper only: marking a batch as whole some time after its flush leaves the last moments before a power cut open, and under load those always have a batch.
- **Later.** A small batch has [one block of parity](../decisions/disk-bytes.md) in the place of its double, and then [two](last-open-losses.md#two-damaged-blocks). Those lost to a run of damage, so [the double is back](run-of-damage.md).
