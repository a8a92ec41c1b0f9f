# New files with no restart, and freeing the old ones
Area: Operating and security

**In short.** A reload is an update, and a blob goes only behind a checkpoint.

**Problem.** A key could be renewed only by a restart, or by `cp`, after which `apply` refused the whole fleet file. And whatever `cp` had brought stayed for good: twenty deleted files of 5 MB made each export 100 MB larger.

## Reloads

| | |
|---|---|
| The command does a `cp` and a `kill` | Two operations, so a failover can come between. The spec doesn't know, and the file then counts as written. |
| **An update whose files come while the program runs** | Chosen. The rule, rehearsals, rollouts, undo, exports and `reclaim` all apply as they are. |

Whether two specs need a restart must follow from the specs alone, and hold for a primary that skips a revision. "May follow list X" fails that: from A, by way of B, C would restart unasked.
So a spec has `files_at_start`, which such an update passes on. The command decides, since only it has both lists.

A `--reload HUP` would have killed a program with no handler, such as a wrapping shell, and no `--allow-restart` would have been asked for. The kernel refuses that before it changes a file.

A secret is a copy whose contents the command takes from etcd. Had the spec only named it, nodes would need the key, and a backup would need etcd. Its version is in the spec, so a restored etcd takes no key back.
`--files ID` was a hash of the list of files, which would have confirmed a guess. It is salted.

With an image of 9,254 files, two reloads held a Redis client for at most 169 ms (`redis-cli --latency-history`, one run, the whole cluster on four busy cores). The primary compares both lists on its own thread, so that grows with the image.
The command took 5 to 8 s, since each node hashed every file of the image twice. It now sends only what is new.

## Freeing

| Finding what is unused | |
|---|---|
| Count references in the kernel | New saved state, which older images lack. |
| Ask the kernel to look | It would fetch every inode while clients wait. |
| **Load a copy of the kernel on a thread, as a rehearsal does** | Chosen. The kernel only hints that a file with a blob has gone. |

Only blobs that `cp` or an update has brought are candidates, so nothing that has another reason to be there can go.

To delete a copy is the dangerous part. A checkpoint names the blob, and three replicas that restarted without it would wait for each other. A lagging peer fetches it for an old entry.
And the store remembers which blobs it has synced, so one that came again would not have been. Each is a condition or a step in `freeing/deletions.rs`.

In the first run of the test only the primary deleted its copies. A backup hears that it may drop its log two epochs later, and an idle service cuts one every five minutes at worst. That is left so.
