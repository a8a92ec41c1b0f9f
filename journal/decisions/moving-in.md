# A machine moves in as it is
Area: Operating and security

**In short.** Its root, its stop script, and a staged record that an old daemon can't read.

**Problem.** `--image` refused a root folder and its tar. A restart skipped the stop script, and so the last save. Even a stopped service took the old machine's address, so nothing could be readied beforehand.

## The root

It goes through the code of an image's layer, less the whiteouts. Two things were wrong in that code too.

- The tar library takes a POSIX tar's sparse file for a plain one named `GNUSparseFile.N/...`, and `tar --acls` writes that format. All three versions are now read.
- It drops each extended field with a line break, which every ACL has. The first test showed a tar's ACL unnamed, so that header is read from the file.

To drop an ACL widens access, since the mode's group bits are then its mask. They are narrowed to the group's own entry.
Blobs had holes on disk already, so the limit on holes is one of time. bzip2 is refused with a way round, since its crate's licence is not on our list.

A Debian root of 9,254 names and 197 MB is read in 1.2 s as a folder, and 2.6 s as a tar.gz (`understudy sandbox --image X -- true`, one run, four cores of a busy machine).
`run --staged` took 36 s there, nearly all of it for the nodes to get and sync those files, as with any image.

## The stop script

| | |
|---|---|
| A session, polled by the primary like a check | Its state is not saved, so a failover would run it twice, or need a further state of `Life`. |
| **A row in the kernel's saved stop** | Chosen. One operation starts it, and its end sends the signal. `Life` is unchanged. |

It also lets the stop see whom the script has signalled, who then gets no second signal. A script that hangs would leave no time for the signal, so that follows at half of the grace, where the stop widened already.

## Staging

| No route | |
|---|---|
| Use `suspended` | The controller repairs no such service, and its replicas run no primary, so no `exec`. |
| A fifth `RecordState` | About 25 comparisons with `Live` would need to know of it, and a recovery would forget it. |
| A new field | Release 0.3 would ignore it in JSON and announce the address, and every signature would change. |
| **A flag in memory, encoded as three more states** | Chosen. Other records keep their bytes, and an old daemon fails to read this one. |

| No program | |
|---|---|
| `exec` in an exited service | The exit would come and go, and an update would find processes in a stopped program. |
| **A kernel that has no program, and has not ended** | Chosen. To the primary it is `Running`, and `start` is an update of the spec. |

`stop --staged` was to be `stop --release`, but that word names an update's paths.

The model `authority` got an outside machine that has the address. Its first counter-example was the model's own: it gave an address back with no command waiting, after `reclaim` had put back an older record.
It shows three limits, all of kinds that recoveries have too.

**Tried by hand:** a Debian 12 root with rsyslog, cron and Redis's init script, by the manual's page. It went through a drain, an export, a start, a cron job that logged, a restart, going back beside a dead gateway, and a recovery while staged.
The test of that page uses BusyBox, whose `@reboot` fails on Linux too, so it sees cron load its table and no job run.
