# A run of damage in a log's last write lost what release 0.3 had kept
Area: Disks and files

- **Showed.** Three adjacent blocks of the last write were overwritten on each disk, and power failed for nodes and gateways. A confirmed write was forgotten, and nothing warned.
- **Found by** [an independent check](../runs/checks-of-timestamps.md#three-adjacent-blocks), by a model.
- **Cause.** [To save bytes](../decisions/disk-bytes.md), two blocks of parity had replaced the batch's second copy. Damage beyond those passed for a torn write.
- **Fix.** A batch of n blocks is written as a copy, the XOR of its blocks, and another copy (`image/src/store/mending.rs`). Recovery takes a whole copy, or joins the start of one to the end of the other, or rebuilds one block by the parity. The arithmetic of RAID 6 has gone.
- **Tests.** `last_batch::the_last_batch_survives_*`, in `image`, tries every set of bad blocks for batches of up to three, and runs and pairs for larger ones. Each is tried as old bytes, zeros, garbage and a flipped bit, at both ends of a segment.
  `disks::a_run_of_damage_in_each_disks_last_write_*` is the reported case.
- **Cost.** n - 1 blocks more for each flush than the two parities, and one more than release 0.3.

## Why nothing smaller will do

A torn write may leave any of its blocks as they were. A new segment holds zeros, so a write whose blocks have been zeroed is, byte for byte, a write that was torn there.
A torn one must start with no operator. So such damage can't be *noticed*, and has to be *mended*. And to mend any n adjacent blocks takes n blocks more, whatever the code.

| Design | Blocks more | Runs that it mends | Fatal pairs | |
|---|---|---|---|---|
| A double, as in 0.3 | n | those within one copy | n² | A run of two across the middle is fatal |
| Two parities | 2 | 2 | 0 | The bug |
| A double whose copies are joined | n | n | n | It would lose pairs that the parities mended |
| **The same, and one parity** | n + 1 | n + 1 | 0 | |
| A double with two of its blocks replaced by parities | n | n | 0 | One block less, but it keeps the arithmetic of RAID 6, and needs a search for headers on top. Not built |
| Two distant blocks of evidence, in the same flush | 2 | none | | They may land though the data doesn't. If they proved anything, true torn writes would hold services |
| A checksum of each sector's old and new bytes | 2 | none | | See below. Not built |
| A second flush | 3 | none, but all is noticed | | It doubles each commit. Batches of over 256 kB have it |

**Old, new or neither.** With the hashes of what a write replaces, recovery could call a sector damaged if it is neither. That needs segments filled with something other than zeros, and a double in those that are not filled at all.
It trusts a device never to leave a sector half written, or else one power cut sets all three stores aside. And it only notices: the reported case would end in `recover --accept-loss`, where 0.3 kept the write.

## What is left

Damage to both copies that is no such run and no pair. With zeros or old bytes, that is exactly one of the torn writes of `whichever_blocks_of_a_write_land_*`, so the [fault model](../../docs/reference/fault-model.md#what-cant-be-told-from-health) has it.
Release 0.3 lost each of those cases too.
