# A new service can not lose a disk in its first moments

- **Showed.** One backup's disk was wiped within 50 ms of the founding. `run` waited, and the service stayed `starting` until `recover`. It had answered nobody.
- **Found by** a tester of other fixes.
- **Cause.** The group is founded as soon as one other has answered, with the third seat vacant. That was [mended for imports](bug-import-cut-short.md) only.
- **Open.** `a_new_service_can_do_without_the_first_backup_that_answers`, in `replica`, is expected to fail.
- **Tried.** The import's rule, a second's wait for all three. Two other tests then failed, for reasons that were not found, so it was taken out:
  `a_primary_without_a_majority_holds_*` settled one entry more, and `scripts::a_recovery_that_only_its_founder_knows_*` showed its bug to an operator first.
