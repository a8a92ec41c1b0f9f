# `cp` parted hard links, and joining them had an update refused
Area: Commands and control

- **Found by** an independent check of updates, by a model.
- **Showed.** After `cp`, in either direction, a write through one name was not seen through the other. And the first update of a service from e60a440 was refused if its copies had a hard link that the program had written to.
- **Cause.** A copy listed each name as a file of its own. That release did so for `--copy` too, so the next update joins the names. With a new time as well, that counted as a change of data beside a written file.
- **Fix.** The list of a copy in ends with its hard links, which an older kernel passes over. The archive of a copy out has them once the service's state is upgraded, and the command makes one only to a file of the same archive.
  A file that only gets other names keeps its time, and so is no change of data. A name that the program has written stays apart.
- **Tests.** `life::own_files::a_copy_keeps_hard_links_*` and `an_update_that_only_joins_names_*`.
- **Cost.** A copy out with hard links fails with e60a440's command, and on a file system that has none. A copy to `-` works with both.

## During an upgrade

- **Showed.** An independent check of upgrades, by a model, ran `run --copy` onto nodes of e60a440. The names of one file became separate files, without a word. `cp --overwrite` does the same.
- **Cause.** That release joins only an image's hard links.
- **Fix.** Both refuse such a copy, and name the node to upgrade. For a new service any node counts that is not drained, since it has yet to be placed.
  At first drained ones counted too, which an independent check, by a model, found.
- **Test.** `last_release::none_of_its_nodes_is_left_to_part_*`.
- **No bug.** The same check saw "1 to update" for an unchanged fleet file after the upgrade. Its script had changed that service's `--memory`, which was the only difference that `apply` listed.
