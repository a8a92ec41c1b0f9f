# The operator names what a release owns
Area: Operating and security

**Problem.** An update replaced a table named `accounts.yaml` and kept its log, and 20 synced payments moved to another account. It was the sixth case of one kind
([the others](../bugs/update-mixes-tables.md)). The rule went by endings, folder names, times of access and words such as `redo`, and a table that is only read makes the same calls as a page.
Also, `update --env` ended a program and its memory unasked, where `apply` wanted `--allow-restart`.

**Options.**

| | |
|---|---|
| More names | Each list had bred a bug, in both directions: mixed tables, and undos that were refused. |
| Name the data (`--data PATH`) | To forget one loses data. |
| **Name the release** | Chosen. To forget one is a refusal, which prints the option. It is saved, so it is typed once. |
| Count the command's executable, and all outside an image's volumes, as named | Left out. Tables outside a volume can have their log in it, and one rule with no exception is easier to trust. |

**The rule** (`kernel/src/fs/update/rule.rs`). One walk of the tree finds what was written. With nothing written, all may change. Otherwise a path must be under `--release`, whose
nearest folder holds no written file outside `--keep`, or under `--overwrite`. The refusals that need no guess stay: a written file, one that would be deleted to make way, a link to written files.

**Choices within it.**

- A refusal proposes the narrowest `--release` that covers the changes in each unwritten tree, since a wide one is saved, and may later cover tables. It proposes `--keep` for a written file's
  whole folder, since its neighbours are likely to belong with it.
- A line of a fleet file drops a `--release` by leaving it out, but not a `--keep`. With `--release /app` on the line and the tables' log in another tree, the lost `--keep` would replace them.
  For the same reason `--overwrite` only suspends a `--keep`.
- An undo keeps its update's paths. It would be handy to count all that the update changed as named, but an update of an unwritten service changes tables freely, and the canary may then confirm writes on them.
  So the price is that a canary which has written anything is undone only if its release was named.
- `cp`, and an import onto other system files, have no release to go by and change what they are told to. They still hold back near written files (`neighbours.rs`), by folders and by what begins as
  an executable. `cp` lost its exemptions for settings and pages, so it refuses more, unless the path is under `--release`.

**Mixed releases.** A primary of 0.3 would judge by its guesses, so a change of files is refused while a service has such a node, by the command and by the control daemon.
`--release` and `--keep` are refused while any node is of 0.3, which would drop them. An update also repeats the kept paths in the older field. `Overrides::disregards_logs` stays as a dead field, since stored specs are named by their digests.

**Found by an independent check of updates, by a model.** Each of the first three put one generation's tables under another's log, and reported success.

- `--keep /app/data` did nothing if `data` was a link, since changes have no link in their paths. Now what a kept path leads to is kept too, and a link on the way doesn't change (`kept.rs`).
- A rollout's undo kept a log that the update had added. That cleared its `--release` folder, so the old tables came back beside it. The undo now adds no `--keep` inside such a folder.
- A command of 0.3 dropped a saved `--keep` with any change, even of a label, and a control daemon of 0.3 never saved one. We had thought that this only refuses more, but the next `--release` then covered the tables. Both are refused now.
- A refusal asked whether the paths that it listed are data, and then proposed their folder. It now asks about all that the folder holds.
- The `--keep` that a refusal proposed changed nothing if the written file itself was under `--release`.

**Size.** The kernel's `fs/update` went from 1,835 lines to 1,741, and lost its six lists of names and endings. The commands, the saved paths and the advice in refusals add about 160, so the whole is no shorter. No time constant was involved.

**Tests.** `life::own_files`, above all `no_name_or_place_frees_a_file_*`; `life::slips::update_ends_a_program_only_if_*`; and `none_of_its_nodes_is_left_to_judge_*` for the upgrade.
