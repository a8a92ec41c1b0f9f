# A standby site: trust, and the takeover
Area: Running a program

**The problem.** A lost site could come back only from backups, hours old, and a round of those is 2.6 TB. [The archive](archive.md) has every service as of 5 s ago, but only its own cluster could use it.

**Choice.** One archive of another cluster gets a certificate of this one, and takes the same points over the long link. A takeover is `restore` from that history, between two marks. [Another entry](second-site.md) has what the first site does about the marks. Call that site east, and its standby west.

## What each step deletes, ends or starts

| Step | It deletes, ends or starts | On what saved evidence | If it is interrupted |
|---|---|---|---|
| `site add`, at east | the right to name west; an invitation | the operator has the authority | it is repeated |
| `site add --token`, at west | points begin | the folder has its marks before its name, and the key after that | a new token is needed |
| The end of a copy | it leaves `--all`, and expires later | east has a tombstone or another standby, and no successor still lacks a point | it is asked again |
| The trial | nothing | | |
| The mark "taken" | east's service, and the copy's growth | the operator's word; every copy has been read, and admitted on trial | it is repeated, or undone |
| Going live | the service, at west | the mark; a ledger in west's etcd that has no such point, and no undo since | as `import` |
| The end of a taken copy | it expires later | the ledger has its point | the next `takeover` does it |
| `--undo` | the mark | west's etcd is whole and has no service of that name, its ledger refuses any admission meanwhile, and [the mark is no later than the command](../runs/check-of-the-second-site.md) | it is repeated |
| `site rm` | at east, the key; at west, the copies and marks | nothing counts on them, or the operator's word | a renamed folder, deleted at the next start |

## Decisions

- **A token, and no folder to copy.** `issue` would leave the key on two operators' disks and in whatever carried it. The archive uses the token up itself, and seals the key as it does points. The audit log shows bare texts, so the token travels in a field.
- **The certificate names the site, and nodes compare that with the spec.** So rights need no etcd. The price is that a removed site's name can't be used again, like any revoked name.
- **A second token says that it is a renewal.** An archive with a new disk would otherwise join under the old name, and tell east that nothing was taken.
- **A ledger in etcd, besides the archive's marks.** The first sketch had only the marks. A command that dies just after its service has gone live then leaves no trace once that service is removed, and a repeat would start the older copy. Noting the new id first doesn't help, since a founding may start over under another. The ledger is written in the transaction that makes the record live.
- **An undo counts twice in that ledger,** before the mark goes and after. With one count, a takeover that reads it and then finds the mark still there could be admitted after the mark has gone.
- **The trial is the real admission, with its writes dropped.** So the rules for names, addresses and room are written once.
- **Room is judged by what east reported.** The first version took the export's length, which counts files as memory: 10 GB of files would have been refused on a node with 8 GB. A takeover may use the room that is kept for a lost rack, since a site is lost already.
- **Check first, and fetch again if a later point has come.** To mark first would stop east for a takeover that is then refused. To insist that the checked point is the last would never end for a large service whose site is still up.
- **A takeover adds no network,** though `restore` does. Its routers may not be ready, and by then east would have stopped.
- **The copy loses `--standby`.** To turn it round by itself, it would have to wait for the site that was just lost.
- **The long link of two local clusters is a pair of TAP ports** with one process between them. Each machine's faults then apply to that link too, and the kernel needs no `netem`.

## What was measured

Both clusters shared four cores of a busy machine, 40 ms apart, with disks in memory, an encrypted archive and the optimized test build. `dispatch` had the reference load for 30 s, with a power cut of its primary halfway, and then all of east lost its power. The loss is the span of the answers in the clients' record that west's service lacked.

| Heap | Oldest copy, of 30 looks | Lost | `takeover` took |
|---|---|---|---|
| 64 MB | not kept | 4.2 s | 4.1 s |
| 64 MB | 5.3 s | 1.0 s | 3.7 s |
| 64 MB | 5.5 s | 2.0 s | 4.0 s |
| 512 MB | 5.6 s | 1.9 s | 8.1 s |
| 1 GB, with no load | not kept | | 13.1 s |

A takeover goes on only after east has been silent for 3 s. A fleet, and a link that is too slow for it, have not been tried.
