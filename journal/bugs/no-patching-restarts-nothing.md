# `update --no-patching` left the patches
Area: Commands and control

- **Showed.** It said that the service was updated, and restarted nothing, so the calls that were patched stayed so.
- **Found by** a reading of the documents against the code.
- **Cause.** It was taken for a limit.
- **Fix.** It restarts the program, as `--help` says.
- **Test.** The end of `life::updates::an_update_whose_files_*`.
- **Cost.** None.
