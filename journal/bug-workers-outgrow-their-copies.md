# Forked workers fall behind if their memory is sparse, or differs all over

- **Showed.** With no fault, 16 workers that read one page in ten of 2 GB answered 560 of 1,000 requests a second. So did 24 whose parent had rewritten a tenth of 200 MB between forks. It was the same before workers shared their copies.
- **Found by** an independent check of the fixes to memory, by a model.
- **Cause.** By reading: their copies pass the allowance in `private.rs`, so workers are emptied again and again, and each fault copies most of 2 MB.
- **Open.** No fix has been tried, and no test shows it. To try: charge shared copies only for their pages, and beyond the allowance copy only a few pages around a fault.
- **A smaller case.** Four workers with a sparse 80 MB waited up to 3.6 s in a failover on crowded cores, and 2.0 s before copies were shared. On free cores both builds waited 0.3 s at most, in three runs each.
