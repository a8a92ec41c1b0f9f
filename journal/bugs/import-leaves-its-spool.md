# A power cut in an import left the service's memory in a file
Area: Disks and files

- **Showed.** A file `.tmp*` stayed in the node's folder after `rm` and a restart.
- **Found by** an independent review of the design, by a model.
- **Cause.** Only the process that was receiving the snapshot would remove it.
- **Fix.** A node removes such files when it claims its folder.
- **Test.** `a_snapshot_that_was_arriving_in_a_power_cut_*` in `hosting`.
- **Cost.** None.
- **Not taken.** Spooling in `discarded/`, which would miss what the last release has left.
