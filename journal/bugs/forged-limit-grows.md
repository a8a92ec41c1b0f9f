# A program that forges its kernel's figures gets more memory with each restore
Area: Security

- **Showed.** A program that kept writing over the page limit that its kernel shows touched 96 MB under `--memory 32M`, across restores. With none it was killed.
- **Cause.** The supervisor believed that figure up to `--memory` plus what the image held at the restore (`sandbox/src/life.rs`). It must allow something,
  since a copy of an image can hold pages twice that the original shared.
- **Fix.** At each cut the supervisor records how many pages counted, and a restore allows only what the copy has added to that. The kernel is told that figure, and forgives no more,
  so it never lets an honest program have what the supervisor would kill it for.
- **Test.** `confinement::restores_give_no_more_memory_to_a_program_that_forges_its_limit`, in `sandbox`, and `records::tests::a_restore_forgives_only_the_pages_that_the_copy_has_added`.
- **Cost.** A new kind of record, 132. An image without it is allowed what it holds, as before.
