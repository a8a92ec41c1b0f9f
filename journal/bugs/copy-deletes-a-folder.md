# `update --copy FILE:/data --overwrite /data` deleted the data folder
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** Redis's start script had made `/data`. The refusal advised `--overwrite`, the file took the folder's place, and 20 synced keys were gone. The command said that the program's files were as it had left them.
  An image's volume fared the same, and so did a folder that a new image turned into a link.
- **Cause.** The command knew only folders that it had brought, and `--overwrite` silenced every objection to a path.
- **Fix.** Objections have three weights (`kernel/src/fs/update/rule.rs`). Nothing allows a change that would delete the program's folder, file or link only because something of another kind needs its name. Each weight has its own advice, which says what the option deletes.
  A volume and the working folder count as folders for `--copy`. A failed update no longer vouches for files that `--overwrite` named.
- **Tests.** `life::own_files::nothing_of_the_programs_*` and `an_images_volume_*`.
- **Cost.** Such files must be moved with `exec` first.
- **Weighed, and not built.** To ask the service whether the destination is a folder. One line of a fleet file would then mean different files for different services.
