# `restore --refresh-system` lost moved files, and mixed two trees
Area: Commands and control

- **Found by** an independent check of backups, by a model.
- **Showed.** A system file that the program had renamed or linked, and never opened, could not be opened, or had the new machine's contents. A folder that it had listed never showed the new tree's names, so a Python package failed to load, also after a restart.
- **Cause.** Only the tree beneath the kernel was swapped. Inodes still named paths of the old one, whose contents no export had.
- **Fix** (`kernel/src/fs/update/other_tree.rs`). An export finds, on a copy of the kernel, the system files that were moved or linked, and those of a database in which the program has written, and holds them.
  Before the imported program goes on, its primary pins those, and brings all that was never opened to the new tree. It edits the saved records, which then go with the first epoch.
  Opened files are listed in a new kind of record, and follow when the program next starts.
- **Test.** `system_files::an_import_onto_another_tree_*`.
- **Cost.** Each export of a service without an image decodes its inodes once, and is larger by those files.
- **Limits.** An earlier release's export lacks the contents. Such a file can't be opened, and the command says so. That was tried with a real one.
  The list of opened files needs state version 3, so in a cluster that is still being upgraded they stay as they were.
- **Weighed, and not built.** To pin at each rename or link. A rename of a large folder would stall clients, and services that had renamed already would gain nothing.
