# An independent check of moving in, reloads and freeing
Area: Independent checks

**In short.** No file or signal was lost, and a tar that was cut off passed as whole.

An independent check, by a model, of [moving in](../decisions/moving-in.md) and [reloads and freeing](../decisions/reloads.md). It ran on local clusters with BGP, on four cores of a crowded machine.

## What held

**Freeing.** The nodes had `--blob-grace=1s`. A Python server was given files from a small set, so that freed contents came back, some of them equal to system files.
It deleted, renamed, overwrote and shortened them, and kept deleted ones open, mapped in three ways, or in flight on a socket. Between those came `secret set`, `update --copy` and `--undo`.
A driver kept a model of every file, signal and counter, and a second connection counted without a pause.

| Four services, 200 to 240 s each, two at a time | |
|---|---|
| Faults | 7 power cuts of all nodes, 8 wipes, 11 kills, 9 pauses, 2 isolations, 3 drains |
| Operations | 233 of `cp`, 105 reloads, 53,744 counted requests |
| Copies that were started and compared | 16 from the archive, 9 from backups, 5 from exports |
| Rounds in which a node deleted files | 691 |
| Wrong files or answers, resets, restarts, signals lost or repeated | none |

| Also | |
|---|---|
| Files that were moved, linked or under `--keep`, then three updates and a power cut | all there, and `--undo` works |
| An export that is paused while its files are deleted | begins again, and is sound |
| A replica that returns without a file which its peers have deleted | takes a copy, and votes in 2 s |
| The primary killed 0 to 270 ms into `secret set`, 19 times | one signal each, with the new contents |
| The program writes the file 0 to 300 ms into an update, 8 times | refused at the rehearsal or in the kernel, or made before the write |
| A secret's value in etcd's files, logs, or a command's output | not found |
| A staged address, through restarted, wiped and paused gateways, an older etcd, `reclaim`, a restore, an import, and a recovery from a copy that had missed the staging | never routed |
| A stop script with a failover in it, in a restart and in a restart for health, and with a power cut | runs once |

A Debian 12 root of 260 MB, with PostgreSQL, nginx, cron and rsyslog, moved in and out by the manual. A small root was read in 32 forms.

## Mended

- **A tar that was cut off between two members was taken as the whole machine,** with no word, and so was the first of two tars joined by `cat`. The library takes the end of the file for that of the archive.
  Zeros at the end prove nothing, since a member may end in them. So the reader notes whether it ran out.
- **The folders of a tar made with `--listed-incremental` lost their owners and modes,** and were named as unreadable.
- **`/var/log` and the other standard folders got the mode 755, whatever the image had.** Ubuntu's has 775, so that its syslog can make files there. A wider mode now stays.
- `import` and `restore` said only that a staged service was protected at its address.

## Open

Two leaks that it found are [mended](../bugs/leftovers-of-commands.md).

- A restart for health gives a stop script 2.5 s, whatever `--grace` other commands name, and only the log tells of its failure. The manual now says so.
- `--secret` took a path in `/proc`, where no file appeared, and one in `/dev`, where it replaced the device. Both are now refused. `--copy` still takes them, as in 0.3.
- A tar with a volume label, and a gzip file that is padded with zeros, were refused without their cause. Both are now read. A GNU label has no magic and no size, so such a tar is copied without it, as a packed one is unpacked.

**Not tried:** the default grace, a failing disk during a deletion, five replicas, and release 0.3 beside any of this.
