# An update put a folder in the place of the program's link
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** The program had moved `/app/data` away, and left a link or a file. A release added a script to that folder, and gave the folder another mode or owner. With no `--overwrite`, a new folder took the name, and the 21st synced row was answered as the first.
- **Cause.** [A change of only a mode](copies-keep-the-old-user.md) is dropped if the program has deleted its path. The rule still counted on that change to answer for whatever was in the script's way.
- **Fix.** Such a change no longer hides an obstacle (`kernel/src/fs/update/rule.rs`). Whatever the rule says, no folder above a new file is made over a file or link of the program's (`rebase.rs`).
- **Test.** `life::own_files::a_folder_with_a_new_mode_*`.
- **Cost.** The update is refused, and takes `--keep`.
