# An adoption hid a missed write from the scrub
Area: The kernel and memory

**How it showed.** `scrub::a_write_that_tracking_missed_is_found_by_the_primary` failed about once in 130 runs: Redis hung or crashed while it was being filled.
That test plants a bug by which a cut skips every 17th written page, from epoch 200 on.

**Cause.** Adopting a granule copied out of the process only the pages that the image held. A page whose *first* write was missed is not among them, so the program went on with zeros there.
The image has zeros too, so the scrub could never tell. It was rare because it takes an adoption among fresh pages after epoch 200, and those of the filling had mostly ended by epoch 120.

**Without a planted bug** it can't begin a loss: an adoption follows a cut at once, with all threads stopped, and then the image holds every page that isn't zeros.
But it would have turned any real miss of tracking from one that is repaired and reported into a silent one.

**Evidence.** A temporary build logged each page with bytes that an adoption dropped. The tests ran two to seven at a time on four cores.

| The bug strikes from epoch | Runs | Dropped a page | Failed |
|---|---|---|---|
| 200 | 41 | 1, in epoch 201 | that one |
| 20 | 12 | 11; the twelfth was ended after 100 s, with no log | 8, and that one |
| 20, with the fix | 24 | | 0 |

In the first 41, no adoption before epoch 200 dropped a page.

**Fix.** An adoption also copies each present page that isn't zeros. That costs one read of the page map, and a read of the pages that the program has only read; it was not timed. Adoptions still take at most a 32nd of the program's time.

**Test.** `unlogged::a_missed_first_write_outlasts_the_adoption_of_its_granule`, in the sandbox's tests, failed before the fix.

The scrub's test then passed 404 times of 406, on four cores that it shared with builds, an emulator and other clusters. Redis never hung.
Once a request waited 4.1 s, across a failover for want of cores. Once `run` gave up after 120 s with no first primary, while e60a440's beside it took over 85 s; that was not traced.

**In vain.** The first guess was an unmapping after the skip. That does take a missed write from the program, but Redis's last one came in epoch 5.
Reporting a skipped page as changed was meant to keep it suspect. It only kept an open page open, and is gone again.
