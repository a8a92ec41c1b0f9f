# Updates that destroy nothing by accident
Area: Operating and security

**In short.** Rehearse each on a copy of the kernel, and change only code freely where the program has written.

**Rehearse each update on a copy of the kernel before anything is stopped, and judge files by one rule: in a folder where the program has written, only code changes freely.**

## The problem

At 7ba0775 an independent check by a model found two ways to lose confirmed state with one command.

- **A slip ended the program.** `update a b --memory 2G` took `b --memory 2G` for the new command. So did `--env SITE=North Yard` in a fleet file. A misspelt path was noticed only after the old program had gone. Two `--env` in another order restarted a service.
- **An update mixed two generations of a database.** Of 100 synced writes, Redis and a home-made journal kept none, SQLite was corrupt, and a link that became a folder hid all. Each file had been judged alone.

## Where to check

| Option | Verdict |
|---|---|
| Only after the stop, as the check of links did | Built earlier, and kept as the second check. Alone, each refusal costs the program's memory |
| In the running kernel, as an operation | Not built. A walk of 145,000 names [had taken 8.5 s](../bugs/update-to-a-link.md), and clients would wait for it. The names that it brings in would count against the memory limit |
| In the command, from the two lists of files | Not built. It can't see what the program has written, or an executable that came by `cp` |
| **On a copy of the kernel, in a thread of a replica,** as `cp` reads files | Chosen. Any replica can answer, and nothing is recorded before it has |

So the rule (`kernel/src/fs/update/rule.rs`) needs only the tree and its base, and no process. The executable is looked for in the tree with the update laid over it.

The second check is needed: Redis first writes its dump as it stops. If that check refuses, the command goes back to the old options. The primary does not do that by itself, since etcd would then hold a spec that is not running, and the next `update --memory` would restart the program.

## The rule

| Question | Answer, and why |
|---|---|
| A list of known databases? | That was [the last fix](../bugs/update-mixes-a-database.md). It took five rounds of special cases, and still missed any home-made store. Deleted |
| Is a folder only its own entries? | No. MariaDB's untouched tables lie in folders beneath its log. But Redis dumps into `/`, which would then stop every update, so `/`, `/etc`, `/var` and the like stand only for their own entries |
| Is an executable a file with an `x` bit? | No: copies from some file systems have it on every file. It is told by its first bytes, or by a library's ending |
| Leave a written file silently, as before? | No, it is refused like the rest. `--keep` was added, or a release whose seed is rebuilt each time could be installed only by giving up the data |
| Does `--overwrite FOLDER` delete the program's files? | No. It allows the update's own changes, and no others. A seed whose mode alone has changed keeps what was written to it |
| Record writes as they happen? | Not needed: they show in how the tree differs from its base. So services that are running already are covered, and no call is slower |

**Beyond the rule.** Take a seed with `x/a` and `x/b/`, and a program that writes only in `x/b`. Whether `a` is a snapshot or a file of settings, the tree and the program's calls are the same, and the second must be updated.
To count a file that is open for writing as written narrows that, and [was done later](../bugs/update-mixes-tables.md).

## `apply`

It now checks every line before it changes any service, and needs `--allow-restart`. [A repeat after a failure](../bugs/repeated-apply.md) used to be caught only if it was the very same update.
Now any service that has been updated to its line and lies failed holds up the restarts. The old objection was that one crash would hold up a fleet. But `stop` clears a service that has exited, at no loss, and one that has been restarted counts for only a minute.

Of 12 variants of a fleet file, with other encodings and line ends, 11 mean what the clean one does, and the twelfth was empty. An `--env-file` keeps quotes and `#`, as Docker's does, and warns of them.

## Checked independently

Another model tried a seed written through a mapping, a file of the program's under a library's name, `--undo`, `--keep` and twelve slips, and lost nothing. `--workdir /` restarted a service that had none, which is mended.
A missing shared library, a misspelt name after `#!/usr/bin/env`, and too little `--memory` still show only when the new program starts. A trial start on the copy would find them, and was not built.

## Tests

`life::slips::*`, each of which fails with 7ba0775's executables, and `fleet_file::tests`.

These tests expected an update to succeed and leave the program's files. Each now asserts the refusal and its path, and, unless the refusal is the whole point, the same files as before after `--keep` or `--overwrite`:
in `life::updates`, `a_new_image_replaces_*`, `an_undo_that_would_hide_*`, `an_update_that_can_make_no_way_*`, `a_link_to_the_programs_files_*`, `links_and_folders_that_hide_nothing_*`, `a_seed_does_not_take_*` and `an_update_leaves_*`;
in `life::unasked`, `an_update_leaves_files_*` and `an_update_replaces_the_list_of_hosts_*`.
`mariadb_starts_*` and `oversize::a_very_long_path_*` used a missing executable to make a start fail. They assert its refusal now, and fail the start with `false`, or in a `run`. Tests of `apply` that restart a program have the new flag.

## Cost

Three runs of each, one build after the other, on four cores of a shared machine. The old one is a release build and the new one is not, so these are rough.

| | 7ba0775 | Now |
|---|---|---|
| `update -e` of a small service | 0.69, 0.72, 0.72 s | 0.69, 0.66, 0.65 s |
| A new executable among 30,000 opened files with new times, in a written folder | 3.2, 3.4, 3.3 s | 5.3, 5.3, 4.6 s |

A log or a pid file beside the settings makes each change of those take `--overwrite`. So does a `current` link with a log behind it. A refused update, and a dry run, leave their files on the service's nodes.
A lack of memory for the new names is still found only after the stop.

An independent check by a model tried a seed that was written through a mapping, an own file with a library's name, `--undo` with and without `--keep`, and a dozen slips in fleet files and updates. No file was lost.
It found that a rehearsal misses a missing shared library, an interpreter behind `env`, and too little `--memory` beside another change, and that `--workdir /` restarted a program that had none.

The guesses here have since given way to [paths that the operator names](named-releases.md).
