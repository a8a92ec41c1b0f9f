# One tree for each service
Area: Operating and security

**In short.** Copy a machine's system files once, name them in a manifest, and give a replica that only when its node has them all.

## The problem

Without an image, a system file that a program first opened after a move came from the new machine, and could differ or be missing. [The bug's file](../bugs/late-system-file.md) has how that showed, and why
nothing less will do than to have every file on the backups before the first answer. Doing that with `--copy` took 27 s for 132 MB, for each service. This machine has 7.2 GB under 161,000 names.

## What was built

- Each node has a store of files by hash (`trees/src/store.rs`). A *capture* walks the machine, copies what the store lacks, and writes a manifest. Its hash names the tree, so services that begin on the same files share it.
- **The manifest is an ordinary base file, and a node gives it to a replica only when the store has all its files** (`node/src/daemon/system_files.rs`). That is the only new rule. A replica already acknowledged no epoch, and took no copy,
  whose base files it lacked. So output commit, rebuilds, drains and exports needed no change.
- A node that lacks files first captures its own machine, and fetches only the rest. A file still becomes a blob when it is first opened, but now each node takes it from its own store.
- `--refresh-system` puts a newer tree in the spec, and the two manifests' differences go through the rule for all updates. A changed file stays in the store until it is opened. As blobs, a week's patches would have gone into every export for good.
- A service from before gets its primary's tree while it runs (`replica-process/src/peers/late_tree.rs`), once every backup has said that it has the files.

## Options

| | | |
|---|---|---|
| Hard links to the machine's files | no room, no time | `cp` or an editor overwrites in place, and so would change the store. Not built |
| Only hashes, and a copy when a patch comes | no room | nothing tells us before a patch, and a node may be off. Not built |
| Look only at folders' times before each `run` | 17,000 calls, and not 161,000 | misses a file that was overwritten, so a new service would run the old executable. Not built |
| Each folder as an object of its own, as in git | similar trees share nearly all | needs its own transfer, repair and place in the jail. One flat manifest is 8.8 MB, and a look-up reads only the folders on its way. Not built |
| A store for each node of a local cluster | as in production | 7 GB and half a minute for each node of some 500 test clusters. They share one, and `system_files::*` gives each node a small system and a store of its own |
| The whole tree in each export | restores anywhere | 7 GB for each. An export has the manifest and `/etc`, and `import` names what it can't find |

## Costs

On four cores of a busy machine, with ext4, three nodes that share a store, and the build for tests:

| | now | 7ba0775 |
|---|---|---|
| a machine's first `run` | 17 s, and 7.0 GB of disk | as the next line |
| a later `run` | 1.10, 1.01, 1.12 s | 0.74, 0.74, 0.74 s |
| the export of `sleep` | 10.6 MiB | 3.7 MiB |

Of a later `run`, the walk takes 0.21 to 0.29 s, and 0.75 s of processor time. Founding has changed too. So later runs are not quite as quick as they were.
The first capture took 48 s in an earlier try, at a load of 62, when large files were copied and then read back. I did not separate the two causes.
Each service's nodes hold the manifest, 8.8 MB, once for all services with that tree. Cloning on XFS or Btrfs was not run.

## What went wrong

- I first had the daemon capture before it started the founder's process. When that took over a second, the backups suspected the founder and elected one of themselves, which launched the program on *its* machine's tree.
  `the_first_open_of_a_huge_system_file_*` showed it as a second term. The process now starts at once, and only founds later.
- That test's sparse file of 2 GB took 2 GB of the store. Zeros now become holes.
- Captures in a shared store take turns, and tests pause nodes. A plain lock would have stopped every cluster on the machine, so a turn whose holder is silent for 2 s is ignored. Turns only save work.
- The times of folders under `/var` and `/run` follow files that no program sees, and would have made nearly every tree a new one. They show their time of birth.

## Tests

`unlike::a_system_file_that_is_first_opened_*` is no longer marked, and now asserts the first machine's bytes. `system_files::*` and the tests of `trees` are new.

Two others changed. `read_some_file`, in `base_files::*`, now reads from `/etc`: backups would take any other file from their own stores, and the fetch that those tests break would not happen.
The test of the old `/etc` blob writes that blob itself, since nothing else does any more.
`base_files::a_base_file_that_the_machine_has_lost_too_does_not_hold_two_replicas_in_memory_mode` is unchanged, but tests less: the store still has that file.

## Left

- If every node has lost a file of a tree, a program that opens it holds its service. Nothing but that file's return, or a restart on a newer tree, ends that.
- A service keeps every tree that it has had, as it does every image, since an image can't give up a blob.
- An export can't be imported unchanged where no node has its tree any more.
- In a service from before, a file that is missing on a new machine is not named while it waits for its tree.

An independent check by a model changed the machine's files under a service: new contents with the same size and time, a folder for a file, and a link's target. With a name that is not UTF-8 and a private file,
the service saw what it should through a failover, `--refresh-system`, `--undo`, and an export and import.
