# A program that forges its kernel's figures gets more memory with each restore

- **Showed.** A program that kept writing over the page limit that its kernel shows touched 96 MB under `--memory 32M`, across restores. With none it was killed.
- **Cause.** The supervisor believes that figure up to `--memory` plus what the image held at the restore (`sandbox/src/life.rs`). It must allow something,
  since a copy of an image can hold pages twice that the original shared.
- **Open.** The supervisor would have to keep the kernel's count of forgiven pages itself, in a record of its own. If the two ever differed, an honest program would be
  killed after a failover, which is worse, so that was not built. A replica's control group doesn't grow, and ends it at four times `--memory` and 2 GB.
- **Test.** `open_bugs::restores_give_no_more_memory_to_a_program_that_forges_its_limit`, in `sandbox`.
- **Cost.** None.
