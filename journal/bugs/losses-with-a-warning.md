# Exports, imports and restores lost data, warned, and succeeded
Area: Commands and control

- **Showed.** An export of a service with no majority might lack answers. `--refresh-system` lost files that an older export or point lacked, and named them only once the service was live.
- **Found by** a reading of the fault model and the journal, by a model.
- **Cause.** A warning stood in for a refusal.
- **Fix.** `export` needs `--accept-loss`. For a state that may lack such files, the command loads it first, adds those that its own machine has, and needs `--accept-lost-files` for the rest.
- **Test.** `system_files::an_import_that_would_lose_*`, and `sites::returns::a_site_that_returns_*`.
- **Cost.** The command holds such a state in its memory, one at a time. It may refuse though a node has the file.
