# `cp` replaced the link to the program's data
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** `cp data app:/` put a file in the place of the program's link `/data`, unasked.
- **Cause.** The check of a copy looked only at the files that it would replace, and not at where links led.
- **Fix.** Without `--overwrite`, nothing replaces a link that leads to written files, and no file replaces a link to a folder (`kernel/src/fs/update/copies.rs`).
- **Test.** `life::own_files::a_copy_replaces_no_link_*`.
- **Cost.** For each link that it turns, a copy looks through up to 30,000 names while clients wait. It follows no further links among them.
