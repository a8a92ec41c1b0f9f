# An update during an import was made by half
Area: Commands and control

- **Showed.** `update --copy` or `apply` came while an `import` was still loading. Both succeeded, but the program ran old code with the new environment and data, for good. Every later `export` succeeded too, and could not be imported.
- **Found by** an independent check of the operator's tools.
- **Cause.** The first primary wrote its node's spec into the image, for the sake of the import's `--restart` and `--connect-to`. That was already the update's, so the update found its files in place, and changed none.
- **Fix.** If an update has come, the image keeps its own program, and the update is then made as any other. An export now makes the check of its files that `import` makes, and fails before it replaces an earlier one.
- **Test.** `life::exports::an_update_that_comes_during_an_import_is_made_whole`. For the check, `an_export_that_names_a_file_*`, in `image`.
- **Cost.** A service that this has already happened to can't be exported until an update changes its files.
