# A backup whose copies always failed was never replaced
Area: Replication

- **Showed.** No TCP reached a backup that had fallen behind. `status` said "copying (0%)" for good, beside an idle node.
- **Found by** an independent check of replication, by a model.
- **Cause.** Control takes any copy for progress, and the primary counted only those that had finished as in vain.
- **Fix.** After two copies have ended without getting further than any before, the next is not reported until it does (`replica-process/src/daemon/copy_progress.rs`). The service was protected again after 87 s: two timeouts, and the usual 45 s.
- **Weighed.** Demanding a higher percentage every 45 s. Reports go in steps of ten, so that would give up every very large copy.
- **Test.** `copies_that_keep_failing_*`, in `replica-process`.
- **Cost.** None measured.
