# Independent checks of release 0.4, and of the first fixes after it
Area: Independent checks

**In short.** Load with faults lost nothing. Recovery, health checks and a service's own calls gave sixteen new bugs, and the fixes gave more.

Each check was by a model that wrote none of the code, on real daemons and on cores of its own. The rest of the machine was full, so the waits prove little.

## Release 0.4

| Check | What held | What broke |
|---|---|---|
| The clients' record | 448 faults and 3.2 million answers, with 2 GB on a real disk among them | [A clock that was ahead](../bugs/certificate-from-the-future.md), [a `connect` after a hold](../bugs/reset-forgets-a-newer-syn.md), [last requests in a long hold](../bugs/long-hold-loses-last-requests.md), [a timer's flag](../bugs/timer-that-a-clock-cancels.md), [`status`](../bugs/status-of-an-unseen-primary.md) |
| Real programs | PostgreSQL and MariaDB through 50 faults, with no error at a client | [A call served twice](../bugs/call-served-twice-in-a-failover.md), [a sound PostgreSQL restarted](../bugs/request-behind-a-long-one.md), [a daemon killed unwarned](../bugs/restarted-daemon-is-killed.md) |
| The operator's tools | A takeover of 36 services that lost 5.2 s at most; five restores of 1 GB | [A recovery that owes an update](../bugs/recovery-owes-an-update.md), [a pruned backup](../bugs/staged-backups-prune.md), [points behind a paused backup](../bugs/paused-backup-stops-points.md) and [with long epochs](../bugs/long-epochs-get-no-points.md), [`import --secret`](../bugs/import-ignores-secret.md), [`import` in an upgrade](../bugs/import-skips-the-upgrade-guard.md), a restore of what a standby had given back, and gaps with two of five machines lost |

### Leads that nobody has followed

- After 500 s with no gateway, three connections had not gone on 80 s later.
- With `tcp_rto_max_ms=2000`, which the manual advises, a client's kernel may give up on a closed connection's last request within seconds.
- With a backup's clock 30 days behind, a drain of the primary had not ended after 20 s.
- By reading: a reload by `exec` that replaces every process, as `haproxy -sf` does, ends the service.
- By reading: one stray datagram at a UDP port that is never read has an idle server taken for unhealthy.
- By reading: `takeover` keeps a file open for each service, so it meets the usual limit of 1,024 descriptors.

## The fixes

| Fixes | What the check found |
|---|---|
| A service's calls, and health | Two new bugs in [the wait behind an aborted request](../bugs/aborted-write-behind-a-pooled-one.md), both mended. A returning gateway [still doubles a call](../bugs/call-served-twice-in-a-failover.md). |
| Bad disks | Two losses, one of them new, and a stall: [a full disk struck off the record](../bugs/primarys-full-disk.md), and [an unread disk that passed for empty](../bugs/failing-disk-after-a-power-cut.md). All three are mended. |
| Memory | No wrong contents. [A child that missed a signal, and slow steps](../bugs/long-munmap.md), and [torn rows](../bugs/long-proc-files.md). |
| Updates, stops and moving in | Ten bugs, six of them new. Three lost data, and are mended: [a tried daemon's save](../bugs/restarted-daemon-is-killed.md), [a short grace](../bugs/killed-stop-succeeds.md) and [an old `--overwrite`](../bugs/undone-change-returns.md). |
| The second site | Two old ways to have both sites answer, and two new refusals of a sound restore. All four are mended, with corners left. |
| The order of input, and the scheduler | A stall behind heirs, which is mended, and [an undone write in a forking server](../bugs/overloaded-threads.md#what-is-left), which is not. An open stall [beside a long job](../bugs/paused-program-reads-out-of-order.md). |

### Changed tests that check less than before

These checks read each test that the fixes had changed. The others are as strict.

| Test | What it no longer checks |
|---|---|
| `reloads::a_secret_and_a_copy_*` | That an executable is never reloaded, but for one that is not named. |
| `a_recovery_gives_up_the_updates_*` | The advice to undo an unfinished update. |
| `last_saves::a_command_that_ends_in_sigkill_*` | A short `--grace` that is given to `update` or `rm`. |
| `secrets::the_specs_of_0_3_*` | Daemons of 0.3 beside ours, which [no longer speak to each other](../decisions/freezing-0.4.md). |
| `an_export_that_has_no_witness_*` | That case without `--accept-loss`. |
| `a_program_that_takes_long*` | It was marked, and showed a program that is slow by itself. Its successor has one that we hold. |
| `input_that_is_steadily_late*` | A program that never sleeps. |
| The simulator's last requests | Its excuse counts the first bytes of a request that a FIN completes as newer input. |
| `oversize::the_longest_lists_*` | On a crowded machine the cut-off node may be taken for down before any move, and the test then goes on without one. |

### Scripts that were adapted

A reload now changes only the paths that are [named for it](../decisions/named-reloads.md). So two scripts that showed bugs in 0.4 no longer set themselves up: that of a reload which ends its program, and that of an undo which repeats a refused update.
Copies with `--reload-path` added, and the same demands, pass.

### What was not done

- The new and changed cluster tests ran 2 to 13 times each, not 20. Most tests of updates, sites and disks were not seen to fail without their fixes.
- No cost was measured on a quiet machine beside 0.4. The compiler's profile was renewed on a crowded one.
- The campaign has no restores or takeovers, and neither `make simulate` nor the long soaks were run.
- The fixes for what these checks found have had no check of their own.

### Tests that failed

| Test | Cause |
|---|---|
| `oversize::the_longest_lists_*` | It waited for one service's move, which the drain had put behind moves to a node that was cut off. |
| `life::rewinds::either_of_two_archives_*` | It listed an archive's points after it had damaged them. |
| `life::unasked::cp_and_export_*` | It lacked the `--accept-loss` that `export` now takes. |
| `upgraded_nodes_that_could_not_run_*` | A stricter draft demanded `holding`, and `status` says `degraded` of a primary that may not run its program. That is open. |
| A drain of a full cluster, a young Java server, and a campaign's round | Waits of 3 to 5.6 s, while a benchmark and the sandbox's tests ran on their cores. In the campaign a close waited for Redis's saving child. All three passed on cores of their own. |
| `no_fork_escapes_*::restored` | [A process never got to its call](../bugs/restores-outrun-the-program.md) between two restores. |
| `power::in_disk_mode_a_power_cut_of_the_whole_site_*` | One wait of 3.13 s, and **no cause found.** Seven more runs on cores of their own had 1.7 to 2.1 s, three of them with that seed, and five from before the fixes had 1.9 to 2.0. Two beside other load had 3.7 and 4.8. |
| `power::a_service_answers_in_time_*` | 3.5 s, with other programs on its cores. It has [less room than before](../bugs/restart-needs-more-memory.md). |
