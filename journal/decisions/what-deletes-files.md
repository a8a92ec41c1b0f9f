# What deletes a program's files
Area: Operating and security

**In short.** Every place that deletes, replaces or hides one, its evidence, and how it fared under faults.

**Nothing automatic deletes what a program has written. An override reaches a written file only by that file's own name, and only once.**

Replication lost nothing in the independent checks of e60a440. Commands on top of it did: [an undo](../bugs/undo-overwrites-data.md), [a copy onto a folder](../bugs/copy-deletes-a-folder.md), [an update beside a log](../bugs/update-mixes-tables.md) and [a restore](../bugs/restore-mixes-trees.md).
So this lists every such place. It comes from reading the callers of the kernel's `put_new`, `remove` and `resize` that are no system calls, and all that sets a spec's overrides or tree. Paths start at `kernel/src/fs`, unless they name a crate.

## The places

| | What it does | The evidence that it acts on |
|---|---|---|
| 1 | An update replaces or deletes a written file (`update/rebase.rs`) | `--overwrite` with that file's own path, in the command that brings another version. The kernel checks it again after the stop |
| 2 | An update changes data beside a written file, or a link that leads to one | `--overwrite` with its path or a folder above. A file that is written meanwhile falls under 1 |
| 3 | A folder, file or link makes way for one of another kind (`empty`, `make`) | The tree shows that nothing there is the program's. No option changes that |
| 4 | A rollout undoes an update (`understudy/src/rollout/undo.rs`) | As any update with no `--overwrite`, so never 1 or 2 |
| 5 | A command goes back after a refusal that came after the stop (`go_back` in `control`) | No file had changed, so none does |
| 6 | `cp` replaces files (`import.rs`, `update/copies.rs`) | The operator has named them. If one is open for writing, or is only a part of a database, `--overwrite` too |
| 7 | `import` or `restore` with `--refresh-system`, and the next start (`update/other_tree.rs`) | The inode is still the old tree's, at its own path, with one name, and in no database |
| 8 | A new `.py` deletes its `.pyc` in `__pycache__` (`update/caches.rs`) | Its source has just been replaced. This is automatic, and Python makes it again |
| 9 | An update, an import or a new host name rewrites the service's line in `/etc/hosts` (`start.rs`) | The line begins with its address. With a line of the program's, a new version of the file falls under 1 |
| 10 | A crash replaces `/dev/last-core`, and `core` if the program has raised its limit (`core_file.rs`) | A process has crashed, as on Linux |
| 11 | `cp` out of a service replaces an earlier copy (`understudy/src/unpack.rs`) | The sender's verdict that the archive is whole |

`rm`, `recover --accept-loss` and `restore --accept-loss` give up a whole service or its last epochs, on the operator's word. `run` removes a service whose program has failed and never sent a packet, and `backup --keep` prunes backups. None of those judges single files, and none was tried here.

An update that is recorded and unfinished keeps its overrides until it is made, also if a `restart` or a new limit comes meanwhile. After that they are in the spec, and do nothing, since any other files come with their own.

## Under faults

Each cell was run once, on three nodes with a debug build, and the command was then repeated. The program saved for a second as it stopped.
Commands were killed after 0.15, 0.7 and 1.8 s, and restores after 0.5 and 1.5 s. An outage cut off both gateways, two nodes or all of etcd for 15 s. It began during the stop for 1, 2, 4 and 5, just before the command for 3 and 6, and a second into a restore.

| | Killed | Repeated | No gateway | No majority | No etcd |
|---|---|---|---|---|---|
| 1 | made whole, or not at all | left what was written since, and said so | made | made afterwards | made |
| 2 and 5, with a save at the stop | the save stayed. Once the service stayed `exited` | refused | refused, and started again | the same | refused, and stayed `exited` |
| 3 | no change | refused | refused | failed, with no change | the same |
| 4 | the rows stayed | the rows stayed | undo refused | undo refused | undo failed, and the rows stayed |
| 6, with and without `--overwrite` | it had ended each time | the same again | made, or refused | failed, with no change | made, or refused |
| 7 | the moved file was there after the repeat | restored, or refused since it exists | restored, with the moved file | the same | the same |

No written file was lost. In 4, the repeat for a single service exited with 0 though that service lay failed, which was a fault of the rollout's gate at the time.
8 to 10 were not run under these faults. They happen within one epoch of a kernel. 11 was run only through the loss of a primary. `update --refresh-system` takes the way of 1 to 3, and was run only by its tests, with a failover afterwards.
