# `restore --refresh-system` turned a link away from the program's data
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** The program wrote `/opt/app/data/rows`, where `/opt/app` was a system link to `app-1`. At the second site it led to `app-2`, and the rows were out of reach at once.
- **Cause.** [The change of trees](restore-mixes-trees.md) took no link to be in use.
- **Fix.** It asks what an update asks: whether the link leads to something that the program has written. Such a link stays, and the command warns of it (`kernel/src/fs/update/other_tree.rs`).
- **Test.** `system_files::an_import_onto_another_tree_*`.
- **Cost.** The link counts as the program's from then on. If the new tree lacks the old target, the code there goes, and the operator must move the data and turn the link.
- **Weighed, and not built.** To keep every other link until the next start. One to a library that was never opened would lead nowhere.
