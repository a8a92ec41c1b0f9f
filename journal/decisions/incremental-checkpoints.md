# Checkpoints of what changed
Area: Epochs

- **Problem.** Each replica wrote its whole image whenever its log reached half that size. On a full machine that took 11 to 23 µs a request and 180 MB/s while it lasted, and doubled the median p99.
- **Choice.** Each page's entry has a bit for each 64-byte line that has changed since the last checkpoint. A checkpoint adds those lines to a chain of files.
- **Result.** At 100 MB a checkpoint is 4.6 MB, against 106. A service's background threads take 4.9 µs a request, against 13.1.

That is one threaded server at a bursty 4,000/s, for 30 s after its first checkpoints, with disks in memory, and one run of each on a busy Zen 5 guest.
What is left includes filling new segments of the log. **A service's first checkpoint is still whole,** and so is one in about ten after that. So a benchmark that ends before its second gains nothing.

| Option | Writes, of the image, for each checkpoint | |
|---|---|---|
| Whole | 100% | as it was |
| Pages that changed, in a chain | about 40%, and 60% with the whole ones | estimated from the load's keys: a value is a sixteenth of a page |
| Pages that changed, in place | about 40% | estimated; scattered direct writes cost more CPU than they save |
| Lines that changed since the whole image, in one second file | about 25% with the whole ones | estimated; it soon visits nearly every page |
| The log, merged | little | not built: it costs as much as applying every epoch again |
| **Lines, in a chain** | **4.3%,** and about 13% with the whole ones | the first is measured |

**The bits are never cleared.** A primary's checkpoint is of its settled state, while later epochs have already changed pages. So the image has a *horizon*, the index of its last checkpoint,
and a patch starts a page's bits afresh only if the page has not changed since then. Every other way of changing a page sets them all. The cost is 8 bytes for a page.

**An import ends a chain.** It may replace an image by one of another history, or of a lower index. The next checkpoint is then whole, unless the copy was itself [saved](saving-copies.md).

**Increments are files, and not appended to the checkpoint.** A torn tail could not be told from damage, and a name can be given at once.
Only the last file's names for files' pages are loaded, since the others' places may have been used again. Loading keeps no view to go back to, which would copy each page that an increment patches.

**Lines are read through the mapping,** with a check afterwards that the frame has not moved. A `pread` for 300 bytes would cost as much as for the page.

**Spreading.** A machine's replicas begin half a second apart, and each chain draws its own limit, so whole images don't fall due together.
Taking whole turns on a machine was not built: a paced whole image takes 10 s, and 24 of them would all be overdue. The gain of spreading was not measured by itself.
