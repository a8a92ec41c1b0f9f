# A lost base file made a copy out or an export older than it said
Area: Disks and files

- **Showed.** In a unit test only. While a service holds, `cp` and `export` read a replica's image and then the rest of its log. If an epoch in that rest named a base file that the node had lost,
  that epoch and all later ones were left out without a word, though they may have been confirmed.
- **Cause.** A missing base file was taken to mean that the epoch had not been acknowledged. But no epoch is logged before its base files are there, and a replica keeps its store when it loses one.
- **Fix.** Every epoch of the log is applied. Only what has to read the lost file fails.
- **Test.** `service::whole_log::tests::a_base_file_that_is_lost_hides_nothing_that_was_written_after_it` in `replica-process`.
- **Cost.** Such a replica can't be exported until it has the file again.
