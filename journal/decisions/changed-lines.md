# The lines that changed since any moment
Area: Epochs

**The problem.** A backup that had been away for five minutes of the reference load was sent 580 MB of a heap of 1 GB, of which 60 had changed. A copy had each page whose stamp was later than the receiver's index. Pages did know their changed lines, but only since the last [checkpoint](incremental-checkpoints.md).

**Choice.** A page remembers its last three changes, each a stamp and a mask of lines, and one stamp for all other lines (`image/src/changes.rs`). A fourth change joins two neighbours under the later stamp.
So any index can be asked for, by anyone, with no notice. An answer can have lines too many, and never too few. Every export now has only those lines, whether it is a checkpoint's, a copy's or the archive's.

- The join that is chosen costs least in lines times their share of age, so a hot line doesn't make a page forget its cold ones.
- No join crosses a *horizon*: the index of the last checkpoint, and of the archive's last point. Those two answers are exact, so checkpoints are no larger than they were.

| One run each: 1.2 million requests to `dispatch` at 1 GB while a backup is off | MB sent |
|---|---|
| Pages | 580 |
| Lines | 65 |
| What had changed, measured natively | 60 |

It costs 40 more bytes for each page, or 1% of the heap. A granule has an entry for each page up to its last, so one that has only its last page takes 32 kB for them, where it took 12. No format changes: 0.3 has read `Item::Patch` in its checkpoints all along, so it takes such a copy too.

**Given up, by argument.**

- **A second mask, begun when a member falls silent.** The member's index is from a little before its silence, so the mask would begin too late. The other backup, which sends the copy, doesn't know that index at all. Two members that leave at different times would need a mask each.
- **A stamp for each line.** Even as one byte that is 64 for each page, with wrapping to look after.
- **Hashes of blocks.** Twice the bytes, a round trip, and a pass over both heaps.

**Where it does less well.** A page with more than three separate changes since the index is sent with lines from before it, and at worst whole, as all were. Pages of files are still sent whole.
The scrub compares the result, as it does any backup's image. A copy no longer mends a silent difference by chance, in a page that it would have sent whole.
