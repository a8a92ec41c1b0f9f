# After a failover, forked workers stayed slow for good
Area: The kernel and memory

- **Found by** an independent check of memory, by a model.
- **Showed.** Sixteen workers read a table of 200 MB that they got by `fork`, and their parent had rewritten its own. After a failover they answered under 200 of 1,000 requests a second.
- **Cause.** A process maps one slot of the image for each granule, and gets its own copy of each page that lies elsewhere. A backup moves a shared page away when the parent writes it.
  So each worker copied the whole table. The copies passed their allowance, and pushed one another out without end.
  It took no failover if the parent wrote before the workers read, or if the table was too sparse to be mapped.
- **Fix.** Once a sandbox has 32 MB of copies, and those of one granule take as much as its shared pages would, these are *assembled* in one slot that all relatives map (`image/src/image/assemblies.rs`).
  An assembly names its originals by weak references, which keep them from being written in place. So it never goes stale for a page that still has that frame.
  Assemblies come out of the allowance for copies. Holes that reading has filled may have the rest of that, so they are freed less often.

| Longest wait across a failover; development build, one run each, on four cores with other clusters | |
|---|---|
| 200 MB | 1.5 s |
| 1,000 MB, of which the parent had rewritten 700 | 2.9 s |
| 600 MB, a quarter of it ever written | 0.9 s |

- **Tests.** `workers::workers_share_a_table_that_their_parent_has_rewritten` and `what_they_write_*`, in the sandbox's tests. In `image`, `workers_share_their_pages_*` and `a_mapping_of_an_assembly_stays_right`.
- **Cost.** The table is still copied once after a failover, as it is touched. A page that has been assembled gets a new frame at its next write.

| Weighed, and not built | Why not |
|---|---|
| Move evicted pages to a second slot of their granule | If the parent rewrites half, the workers' pages lie in two slots. |
| Have a backup move the parent's page, as a primary does | A server that is saving would lose its warm sandbox, and a copy from a checkpoint is scattered all the same. |
