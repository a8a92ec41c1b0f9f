# Forked workers fell behind if their memory was sparse, or differed all over
Area: The kernel and memory

- **Showed.** With no fault, 16 workers that read one page in ten of 2 GB answered 560 of 1,000 requests a second. So did 24 whose parent had rewritten a tenth of 200 MB between forks. It was the same before workers shared their copies.
- **Found by** an independent check of the fixes to memory, by a model.
- **Cause.** Each fault copied most of 2 MB to read one page. The copies passed their allowance, so workers were emptied again and again.
- **Fix,** once a sandbox has 32 MB of copies.
  - Sparse pages are mapped where they lie, with their holes, if the process's granules together are within `--memory`. A hole takes memory once it is read there. If such holes pass their allowance, the sandbox goes back to copying.
  - Among three processes or more, faults that copy over 16 pages may take a third of the time, and none for 2 s after a worker was emptied. A sweep in order is exempt.
    Any other such fault copies one page into a *blank*, a host mapping whose pages fault until they are filled (`sandbox/src/memory/narrowing.rs`).

| Longest wait in 10 s at 1,000 requests a second, with a crash; four cores of a busy machine | Sparse | Rewritten |
|---|---|---|
| Before; release build, beside processes that took 1.3 cores | 47 s | 84 s |
| In vain: after the first emptying, a host mapping for every two copies | 4.4 s | 9.3 s |
| The fix; development build | 0.5, 1.2, 0.4 s | 1.2, 1.6, 3.1 s |
| The same, beside those processes | 1.8, 2.5, 2.3, 2.4 s | 8.0, 7.4, 7.8 s |

- **Why the first try failed.** Each host mapping wakes the process's control thread, which cost more than the fault itself. And 30% of the time still went to assemblies that fitted only one worker.
- **Tests.** `workers::workers_keep_up_*`, of which the rewritten table's is expected to fail, and `a_mapping_that_is_mostly_holes_stays_right` in `image`.
  Some 400 of the sandbox's tests also ran with most private faults forced into blanks. Three of `moved_pages` failed, since they look for one whole host mapping.
- **Cost.** A process of a family that reads all its scattered pages out of order may take three times as long to get them. Going back to copying empties every process once.
- **Open.** Workers whose copies don't fit still fault at most pages that they read, one after another. So crowded cores or a higher rate still put them behind. Granules with 16 copies or fewer are not paced, and that case was not run.
