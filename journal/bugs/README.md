# Bugs

Part of [the journal](../README.md). `scripts/journal-index` writes this page.

## Still in the known issues

A title tells of what first showed. [That page](../../docs/reference/known-issues.md) says what is left.

- [Two faults in a row stopped a service's points for minutes](archive-rests-after-faults.md)
- [After a power cut, a busy service needs over 3 s for what has piled up](backlog-after-outage.md)
- [Clients wait for a primary that has no core, or works without end](busy-replica-is-kept.md)
- [A drain or a crash had a service's call served twice](call-served-twice-in-a-failover.md)
- [A call to a server with SYN cookies was reset, or lost its first byte](call-to-cookies.md)
- [A service's own calls went for ever to a gateway that had lost its link](calls-through-a-withdrawn-gateway.md)
- [After a series of outages, a client's own TCP holds its requests back](client-limits-itself.md)
- [A connection that a saving child holds ends late](close-behind-a-child.md)
- [A large mapped file comes back one page at a time](cold-mapped-file.md)
- [A `cp` of very many files holds up clients](copy-of-many-files.md)
- [Corners of locks, private mappings, inotify and `SIGIO` differed from Linux](corners-of-memory.md)
- [After a drain in a crowd, clients that waited to be greeted hung for good](crowd-is-never-greeted.md)
- [A damaged copy kept a sound backup from being restored](damaged-copy-blocks-a-backup.md)
- [Drains of a full cluster stall when the host takes its cores away](drain-without-cores.md)
- [A drill deleted production's backups](drill-prunes-backups.md)
- [Beside slow disks, no election ever ended](endless-election.md)
- [inotify, signals' information, and calls that were told not to wait](events-signals-and-waits.md)
- [A failover beside a far backup that is copying takes over 3 s](far-backup-that-copies.md)
- [A thousand connections stall a forking server](forking-flood.md)
- [A recovery or import never ended if its copies took a minute, or one disk failed](founding-starts-over.md)
- [One lost rack held a service that was growing or shrinking](four-voters.md)
- [Every replica of a Node.js server grew without end](freed-granules.md)
- [A server whose clients gave up was slowed as a heavy writer, and stayed down](heavy-once-clients-give-up.md)
- [A primary whose disk hung stayed `protected`](hung-disk.md)
- [New clients once waited 60 s for a service that was protected](late-second-load.md)
- [After failures on every machine, clients wait for the next try](long-back-off.md)
- [A little loss on a long path stalls a busy service](long-lossy-path.md)
- [One large `munmap` failed the sandbox](long-munmap.md)
- [Reading a long file of `/proc` panicked every primary, or had the server killed](long-proc-files.md)
- [One overheard question let anyone speak for a gateway for good](overheard-check.md)
- [A passing shortage of memory cost a service its state](passing-shortage.md)
- [Passwords were printed, and lay in etcd in the clear](passwords-in-the-clear.md)
- [While Redis was paused for its links, an aborted write undid a confirmed one](paused-program-reads-out-of-order.md)
- [Without etcd and one node, quiet services' calls failed or stalled](quiet-chain.md)
- [A random UDP port failed a sound update of a TCP server](random-udp-port.md)
- [A few simulated storms end in a wait, or in a recovery that is given up](rare-holds.md)
- [After `rm`, a client that had yet to read its answer waited for good](reader-outlasts-removal.md)
- [After a recovery, an `apply` that promised no restart ended the program](recovery-owes-an-update.md)
- [After an outage, a connection that has just moved gigabytes waits for its own timer](replay-after-gigabytes.md)
- [A restart waited seconds for a core](restart-waits-for-a-core.md)
- [`restart` killed a daemon that `exec` had started again, with no signal](restarted-daemon-is-killed.md)
- [`restore --accept-loss` reset no client that only waited](restore-leaves-clients-waiting.md)
- [A restore that could not end held a serving service](restore-without-a-fence.md)
- [A slow disk beside a lost copy stalled Redis for 14 s](slow-disk-window.md)
- [Copies for slow gateways bred further copies](storm-of-copies.md)
- [Questions kept the gateways' queues full](storm-of-questions.md)
- [A path that reorders and also loses, or delays a few packets by far, stalls a busy service](stragglers.md)
- [A timer that was set just after the last epoch started over at a move](timer-starts-over.md)
- [Writes all over a sparse mapped file take seconds, every time](too-many-windows.md)
- [A primary without a majority used up its packets' tries](tries-spent-without-a-lease.md)
- [`takeover --undo` woke a service whose address was in use](undo-beside-a-renamed-service.md)
- [What was undone or refused came back by `apply`, `--undo` or a new service](undone-change-returns.md)
- [Stalls of over 3 s with no known cause](unexplained-stalls.md)
- [Two stolen keys can have a service taken for removed](unsigned-tombstones.md)
- [A wrong secret ended a whole unhealthy fleet, and the command succeeded](unwatched-reload.md)
- [A failover stalled many workers that share a large heap](workers-map-a-shared-heap.md)
- [Forked workers fell behind if their memory was sparse, or differed all over](workers-outgrow-their-copies.md)
- [A Java server that has just started falls behind](young-java.md)

## Still in the fault model

A title tells of what first showed. [That page](../../docs/reference/fault-model.md) says what is left.

- [A write that the program had aborted was delivered later](aborted-write-comes-late.md)
- [After seconds with no gateway, a client waits about as long again](client-back-off.md)
- [A gateway's stolen key could hold any service](false-witness.md)
- [One client's fatal input holds the service for all](fatal-input.md)
- [An aborted request undid a newer write after a moment's fault](overtaken-request.md)
- [A replay went in at once, so a server with `select` or threads reordered it](replay-at-once.md)
- [A stray write to our kernel can be committed](stray-write.md)
- [Two frozen gateways lose a last request before a reset](two-frozen-gateways.md)

## Commands and control

- [A removed service kept the address of a live one](address-of-a-removed-service.md)
- [`run` can pick the address of a service that the control plane has not heard of](address-of-an-unheard-service.md)
- [After etcd was lost, `secret set` reached no service and succeeded](all-services-without-etcd.md)
- [`apply` deleted a service that was being imported, or had been since it looked](apply-deletes-an-import.md)
- [`apply` restarted services, and then refused its file](apply-refuses-late.md)
- [`apply` restarted services whose files only had new times](apply-restarts-for-times.md)
- [One backup with a clock that was ahead hid all later ones from `restore --at`](backup-from-the-future.md)
- [A backup that was taken during a restart restored a service that stayed down](backup-of-a-dying-program.md)
- [A lost copy went to and fro between two failing disks](between-two-failing-disks.md)
- [A closed pipe stopped commands halfway, and `recover` then ended with success](closed-pipe.md)
- [Commands that misled, did nothing, or waited in vain](commands-that-mislead.md)
- [`cp` out changed the targets of symbolic links](copied-link-is-tidied.md)
- [After `update --user`, the program could not read its own copies](copies-keep-the-old-user.md)
- [`update --copy FILE:/data --overwrite /data` deleted the data folder](copy-deletes-a-folder.md)
- [`cp` into a service whose primary's disk is full waited in vain](copy-into-a-full-primary.md)
- [Near the memory limit, `cp` and `update` stopped halfway, and deleted the old file](copy-made-by-half.md)
- [A failover during `cp` left an earlier copy half old and half new](copy-out-by-half.md)
- [`cp` out of a service put a regular file in the place of a device](copy-replaces-a-device.md)
- [`cp` replaced the link to the program's data](copy-replaces-a-link.md)
- [`cp` out of a service without a majority gave old files, and succeeded](copy-without-a-majority.md)
- [A canary that had crashed passed a release that exits with 0](crashed-canary-passes.md)
- [A daemon that `exec` had started again was ended while it served](daemon-started-by-exec.md)
- [A damaged archive hid a sound second one](damaged-archive-hides-another.md)
- [With two of five machines lost, the history had gaps](dead-backups-delay-points.md)
- [A hung program was never restarted while a thread retried a dead address](dead-peer-shields-a-hang.md)
- [`rm` from a machine whose clock was ahead gave no grace](deadlines-by-another-clock.md)
- [After a large `rm`, a node followed no assignment for minutes](deaf-after-rm.md)
- [A plain `start` cut short the grace of a stop](default-grace-hurries-a-stop.md)
- [`dev down` left what `dev exec` had started](down-leaves-commands.md)
- [A drain broke off a copy out of a service](drain-ends-a-copy.md)
- [A drain ended an export](drain-ends-an-export.md)
- [`cp` and `update --copy` failed if two nodes were drained during the upload](drains-end-an-upload.md)
- [A drill got the live service's address](drill-takes-the-address.md)
- [An emptied etcd stopped all points, and nothing was called behind](emptied-etcd-stops-points.md)
- [`maintain --done` never returned for a node with no replica](empty-node-is-never-done.md)
- [A wiped or restored etcd cut services off, deleted their copies and gave their addresses away](etcd-behind-the-fleet.md)
- [An etcd that was full once stopped all repairs for good](etcd-full-once.md)
- [`exec` succeeded though it had cut its command short](exec-cuts-its-output.md)
- [`status` said `holding` of a service whose primary had an expired certificate](expired-primary-looks-dead.md)
- [A primary with an expired certificate was kept, and took in no replica](expired-primary.md)
- [Failures found in the control plane](failures-control.md)
- [Failures in drains and at the ports](failures-fleet.md)
- [`cp NAME:FILE/. OUT` made an empty folder](file-copied-as-a-folder.md)
- [A job that has finished well stops the rollouts of its file](finished-job-stops-a-rollout.md)
- [An update put a folder in the place of the program's link](folder-returns-over-a-link.md)
- [`logs -f` took a wiped etcd for a removal](follower-and-a-wiped-etcd.md)
- [`logs -f` exited with 0 when its service was recovered](follower-ends-at-a-recovery.md)
- [`logs -f` lost four seconds of output in a failover](follower-loses-a-failover.md)
- [`logs -f` ended in silence when nobody answered](follower-takes-silence-for-removal.md)
- [A power cut of the nodes was reported as the loss of all gateways](gateways-blamed-for-the-nodes.md)
- [A program was killed for the time in which we had held it](grace-runs-in-an-outage.md)
- [A grace ran out while the program waited for a core, and nothing said so](grace-without-cores.md)
- [Half an executable passed the rehearsal](half-an-executable.md)
- [A database's outage restarted programs that poll, or soon give up](hasty-callers-restarted.md)
- [`update` never changed `/etc/hosts`](hosts-never-updated.md)
- [A hung canary passed after a failover](hung-canary.md)
- [A new image took the place of the operator's own settings](image-drops-own-settings.md)
- [A `run` or `import` whose first node failed never finished](import-cut-short.md)
- [`import --secret` was accepted and ignored](import-ignores-secret.md)
- [During an upgrade, `import` took options that older nodes dropped](import-skips-the-upgrade-guard.md)
- [`reclaim --keep` said "is kept", and then deleted the service](keep-finishes-a-removal.md)
- [`backup --keep` deleted the only good backups](keep-prunes-the-good-backups.md)
- [A rollout killed every program before it had saved, and succeeded](killed-stop-succeeds.md)
- [What an `exec` had left running kept a dead service `protected`](leftover-of-an-exec.md)
- [A long `--connect-to` ended replicas, and made writes that etcd refused](long-connect-to.md)
- [With `--epoch 3s` a service got next to no points](long-epochs-get-no-points.md)
- [Exports, imports and restores lost data, warned, and succeeded](losses-with-a-warning.md)
- [A lost operator's machine blocked all later takeovers and restores](lost-reader-holds-a-turn.md)
- [For seconds after etcd was wiped, a service passed for removed](lost-service-passes-for-removed.md)
- [After `--memory` was lowered, no replica could load its store](lowered-memory-limit.md)
- [The guide's reboot, run as a script, took two nodes down at once](maintenance-done-too-soon.md)
- [A lower memory limit was not refused during an outage](memory-lowered-in-an-outage.md)
- [Images were misread, and ordinary ones refused](misread-images.md)
- [The guide to moving in could start a service on old data](moving-in-serves-old-data.md)
- [After a lost etcd, `apply` started a second service of the same name](name-of-an-unheard-service.md)
- [New files stopped a standby's points for a round trip each](new-files-stop-points.md)
- [`update --no-patching` left the patches](no-patching-restarts-nothing.md)
- [Python ran old code after `cp`, and after a file had come back](old-code-after-a-copy.md)
- [A `start` just after a failover was given the old exit](old-exit-after-a-start.md)
- [During the upgrade, `update` and `cp` destroyed a program's data](old-node-judges-files.md)
- [`status` said "no majority" of a service that was serving](one-replicas-no-majority.md)
- [A crashed canary stayed down, since it had opened a new SQLite file](opened-file-blocks-undo.md)
- [A long list of gateways, or one long path, put replicas in a crash loop](orders-too-long.md)
- [An outage of the gateways had a sound program restarted](outage-restarts-a-program.md)
- [An outage made a rollout restart the sound services](outage-undoes-a-rollout.md)
- [A port of `exec` had a program restarted, and checks' processes piled up](outsiders-in-health.md)
- [`cp` parted hard links, and joining them had an update refused](parted-hard-links.md)
- [One paused backup stopped points for 60 s](paused-backup-stops-points.md)
- [For up to an hour, points lacked the tables beside a program's log](points-lack-tables.md)
- [`update` could not mend a program that had never started](program-that-never-started.md)
- [`reclaim` refused a service whose first recovery had been called off](reclaim-after-a-second-recovery.md)
- [After `reclaim`, a repeated rollout went past its failed canary](reclaim-forgets-a-canary.md)
- [`reclaim` left a service's limits out of its record](reclaim-forgets-limits.md)
- [`reclaim` forgot a removal that was under way](reclaim-forgets-removal.md)
- [A command that waited through a recovery said that its service had been removed](recovery-taken-for-a-removal.md)
- [`etcd --rejoin` did nothing once the unit had tried to start](rejoin-after-a-refused-start.md)
- [`--at 70s` gave a state of 25 s ago](relative-time-on-two-clocks.md)
- [A reload replaced tables, code and files that were being written](reload-guesses-files.md)
- [A reload killed Redis, which has a thread that blocks all signals](reload-signal-kills-threads.md)
- [`rm` cut a program's last work short if its service held or failed over](removal-by-the-clock.md)
- [`rm` and `run` beside a takeover had both sites answer](removal-during-a-takeover.md)
- [`rm` said "is removed" of a service that etcd had only lost](removal-without-a-tombstone.md)
- [Commands went to a removed service that had the same name](removed-namesake.md)
- [Expired certificates could not be renewed one daemon at a time](renewal-after-expiry.md)
- [Renewed credentials reached neither etcd nor a running backup](renewal-is-not-taken.md)
- [Each repeat of a failed `apply` took down one more service](repeated-apply.md)
- [A full node's reports outgrew their room](reports-outgrew-their-room.md)
- [A sound PostgreSQL was killed as unhealthy while one query waited for a lock](request-behind-a-long-one.md)
- [An update that raised `--memory` restarted the program under the old limit](restart-under-the-old-limit.md)
- [`restore` was refused for an address that two backups had, or that `reclaim` had left without a network](restore-and-addresses.md)
- [`restore --accept-loss` over a service with another address left all its clients hanging](restore-at-another-address.md)
- [A plain `restore` started a service that the standby had taken](restore-forgets-a-takeover.md)
- [`restore --refresh-system` lost moved files, and mixed two trees](restore-mixes-trees.md)
- [After etcd was restored, a service was "being restored" for good](restore-that-never-ends.md)
- [`restore --refresh-system` turned a link away from the program's data](restore-turns-a-link.md)
- [A rewind took a serving service down while its standby was out of reach](restore-waits-for-standby.md)
- [Beside a dead machine, a restore took effect and then reported failure](restore-waits-for-the-dead.md)
- [A stop after a power cut could take a finished command for one under way](revision-before-a-primary.md)
- [Repeated and interrupted rollouts got past their failed canaries](rollout-guessed-its-progress.md)
- [A gateway that heard nothing of a move dropped the route when the old record was removed](route-after-a-blind-removal.md)
- [`run` and `import` deleted services that had served](run-deletes-served.md)
- [A saved fleet file was refused after two rotations of a secret](saved-line-after-rotations.md)
- [A stop killed a server whose start script ran in the background](script-in-the-background.md)
- [A secret stayed behind when a link moved](secret-behind-a-link.md)
- [A stop killed a server behind a start script, with no grace](server-behind-a-script.md)
- [A shared folder passed as whole without a cluster's last backup, and twins pruned each other](shared-backup-folder.md)
- [`update --replicas` waited in silence](silent-resizing.md)
- [`site rm` deleted the only copies of a lost site's services](site-rm-deletes-copies.md)
- [A plain `site rm` freed what the standby had taken over](site-rm-ends-a-parting.md)
- [`rebuild_rate = 150` was 150 bytes a second](size-without-a-unit.md)
- [Daemons never got through to a slow etcd](slow-etcd-handshakes.md)
- [Two empty members of etcd and an old one keep different records](split-etcd.md)
- [`backup --keep` deleted the last good backup after `stop --staged`](staged-backups-prune.md)
- [`cp` and `export` of a holding service took an old copy](stale-copy-out.md)
- [After an old release had finished a stop, a crash was never restarted](stale-stop.md)
- [A standby that lost its etcd forgot a takeover](standby-forgets-a-takeover.md)
- [A standby's own service could not come back at its address](standbys-own-service-stays-down.md)
- [A starved primary stays while its backups' cores are never idle](starved-primary-stays.md)
- [Sound programs were restarted for the time in which they waited for a core](starved-programs-restarted.md)
- [`status` said that a service held, when only the operator could not reach its primary](status-of-an-unseen-primary.md)
- [A stop overtook the replay, and a client was reset](stop-before-the-replay.md)
- [A restart across a failover killed the program with no SIGTERM](stop-forgotten-in-a-failover.md)
- [Replicas and daemons that had no place stayed](strays.md)
- [One machine's pruning spoiled the backup that another was making](sweep-without-shared-locks.md)
- [`cp` and a link beneath `--keep` put new tables under an old log, and a proposed `--keep` froze code](tables-beyond-the-rule.md)
- [A tar lost names, owners and times, and a dropped ACL gave more access](tar-loses-names.md)
- [A stop during a restart for health sent a second signal](told-to-stop-twice.md)
- [A node that returned after a recovery and a `reclaim` deleted the newest copy](tombstone-names-no-copy.md)
- [A service that was too large to load could not be given more memory](too-large-to-load.md)
- [An undo let a repeated `apply` past its failed canary](undo-forgets-a-verdict.md)
- [`update --undo` after a new `--reserve` undid the update before that](undo-of-a-reserve.md)
- [A rollout's own undo deleted a database](undo-overwrites-data.md)
- [A test of drains waited for a balance that is not promised](uneven-after-a-stumble.md)
- [A wrong port passed a rollout, if the right one was high or for UDP](unwatched-ports.md)
- [An update left out a file in `/etc`](update-beside-settings.md)
- [An interrupted `update` was carried out by half](update-by-half.md)
- [`update` failed with "the service has just changed" when etcd had only paused](update-during-a-hiccup.md)
- [An update during an import was made by half](update-during-an-import.md)
- [`update` reported success for a server that had ended, and for a variable that stayed](update-false-success.md)
- [After an update, Python went on running the old code](update-keeps-a-files-time.md)
- [A service could not be changed after a recovery had lost an update](update-lost-by-a-recovery.md)
- [An update mixed a database with a new version of its seed](update-mixes-a-database.md)
- [An update replaced a database's tables, and kept its log](update-mixes-tables.md)
- [`update` overwrote files that had been renamed, linked or copied in](update-overwrites-moved-files.md)
- [`update` never changed a folder's mode or owner](update-skips-folders-rights.md)
- [`update --image` deleted `/bin/sh` when `/bin` became a link, and `--undo` hid data](update-to-a-link.md)
- [An update that lacked memory could not be given any](update-without-room.md)
- [`cp` and `update --copy` hung if the primary failed during the upload](upload-to-a-dead-primary.md)

## Disks and files

- [`read` into a mapping passed `--disk` and the file's end](calls-into-mappings.md)
- [Copies out of a service could kill its primary, or fill its node's disk](copies-out.md)
- [`cp` out of a file in `/dev/shm` could give bytes from after its instant](copy-out-of-moving-pages.md)
- [A lost base file made a copy out or an export older than it said](copy-out-past-a-lost-base-file.md)
- [`cp` and `export` had the daemon parse a replica's files](copy-out-reads-damaged-files.md)
- [Damage to a log's last batch passed for a torn write if the next write was torn too](damage-beside-a-torn-write.md)
- [A damaged base file was served, replicated and exported](damaged-base-file.md)
- [A flipped bit in a file system's own records was never repaired](damaged-file-system.md)
- [Other errors were taken for "there is none"](errors-taken-for-nothing.md)
- [Several exports of a holding service could kill its best copy](exports-at-once.md)
- [One failing disk held a service after a power cut](failing-disk-after-a-power-cut.md)
- [What the tests of power cuts and disks found](failures-durability.md)
- [A node fetched one shared file twice](file-fetched-twice.md)
- [On a saturated disk, a replica's folder had no bound](folder-without-bound.md)
- [A founder that died as its service went live left it `starting` for good](founder-dies-with-the-files.md)
- [A power cut in an import left the service's memory in a file](import-leaves-its-spool.md)
- [A kept copy that was deleted for room left its base files](kept-base-files.md)
- [Damage to a log's last batch passed for a torn write](last-batch.md)
- [A system file that is first opened after a move came from the new machine](late-system-file.md)
- [A new service's backups were elected before they had its files](launch-without-files.md)
- [A log that waited for a lost base file never got on](log-waits-for-a-lost-base-file.md)
- [Sound replicas could not load their own logs](long-replay.md)
- [Many base files stalled clients, and rebuilds were given up](many-base-files.md)
- [Mending a folder on a full disk stranded a sound store](mending-strands-a-store.md)
- [A service of 45 MB needed 2.6 GB on a new replica](moved-pages-multiply.md)
- [A node with no free block could not start after a reboot](no-start-on-a-full-disk.md)
- [A disk that was full for 8 s stayed full, of the replica's own files](own-log-fills-the-disk.md)
- [Three seconds of read errors cost replicas their memory and stores](passing-read-errors.md)
- [A primary whose disk was really full could not be drained, replaced or stopped](really-full-disk.md)
- [After a power cut, a service with many base files waited for each in turn](reboot-with-many-base-files.md)
- [A restart needed three times the memory that replicas ran in](restart-needs-more-memory.md)
- [Under `sandbox --restore-every 20ms`, Python hardly got anywhere](restores-copy-base-files.md)
- [A run of damage in a log's last write lost what release 0.3 had kept](run-of-damage.md)
- [`run` chose a node whose disk was full](run-on-a-full-disk.md)
- [Salvage gave up beside a sound checkpoint](salvage-gives-up.md)
- [A copy with a damaged page of a file could keep `recover` from working](salvage-with-a-damaged-page.md)
- [`recover` passed over the newest copy for want of a base file](salvage-without-a-base-file.md)
- [Damaged data that could not be deleted was in the way for good](undeletable-damage.md)
- [One bad disk held a service whose program had just opened a system file](unfetched-base-file.md)
- [Nothing read a checkpoint until a restart needed it](unread-checkpoints.md)
- [`recover --accept-loss` passed over a copy that it could not read, and deleted it](unread-copy-taken-for-none.md)
- [One unreadable sector held clients for over 3 s after a power cut](unreadable-sector-stall.md)
- [One unreadable sector held a service after a power cut](unreadable-sector.md)
- [A node went on saving beneath a volume that was mounted late](volume-mounted-late.md)

## Replication

- [A recovery went ahead beside a majority that the gateways heard](asker-evicts-the-primary.md)
- [Two backups each stood aside for the other, and no election ended](both-stand-aside.md)
- [A replica that started while its clock was over a day ahead stayed shut out](certificate-from-the-future.md)
- [`--cpus` slowed the loading and copying of an image](cpu-limit-slows-loading.md)
- [A rally waited for a pledge that could never come](crossed-rallies.md)
- [A replica that began before its volume was mounted disowned that volume](empty-replica-disowns-its-disk.md)
- [An export could show a history that the service had given up, or would](export-of-another-history.md)
- [A backup whose copies always failed was never replaced](failing-copies-keep-seat.md)
- [Failures that the campaign found](failures-campaign.md)
- [Failures found by the failover tests](failures-failover.md)
- [Failures found in the node](failures-node.md)
- [Failures that the simulator found](failures-replication.md)
- [Failures found by reading](failures-review.md)
- [What an independent check of the second design found](failures-second-design.md)
- [A forgotten gateway could vouch for an old disk](forgotten-gateway-vouches.md)
- [Four old faults showed when a change shifted the simulator's seeds](found-by-shifted-seeds.md)
- [One full disk held a service after a power cut](full-disk-in-a-rally.md)
- [Four gaps in what gateways and copies make of an old disk](gaps-in-the-witness.md)
- [A full machine fell silent, since its heartbeats waited for the heap's lock](heartbeats-wait-for-the-heap.md)
- [A restarted backup with a slow disk never caught up](image-never-stored.md)
- [Storing a large base file held up commits for seconds](large-base-file-floods-the-disk.md)
- [A failover waited twice for a voter's busy disk](late-vote.md)
- [A new leader whose image lagged behind its log held the service, or spun](leader-with-a-lagging-image.md)
- [Five replicas were paced as if two were a majority](majority-of-two.md)
- [Two sound voters could not fail over without etcd](missed-move.md)
- [The only machine that could run the program never got its vote back](no-seat-from-a-failing-leader.md)
- [A power cut held a service whose one old disk had caught up beyond the others](old-disk-ahead-of-the-others.md)
- [Two old disks passed for sound once they had been fed](old-disks-that-were-fed.md)
- [A node's old list of gateways lost answers, and held a failover](old-list-of-gateways.md)
- [One rolled-back disk and two drains lost confirmed saves](one-old-disk-and-drains.md)
- [`--trust-disks` on an old disk, and `recover` beside a living majority, went ahead though a gateway knew better](orders-that-a-gateway-contradicts.md)
- [A gateway that missed a rally of two old disks accepted a history that had outgrown its record](outgrown-record.md)
- [Clients wait for a primary whose large packets are lost](primary-loses-large-packets.md)
- [A primary never counted its own full disk as away](primarys-full-disk.md)
- [With one machine dead, a second's reboot waited for an operator](reboot-beside-a-dead-machine.md)
- [A service that had lost two machines for good could never be recovered](recover-from-one-copy.md)
- [A recovery went ahead beside a living majority that a gateway still heard from](recovery-beside-a-majority.md)
- [A recovery replaced a majority that had only paused](recovery-beside-a-pause.md)
- [A recovery that had come to nothing wiped out the service later](recovery-that-strikes-later.md)
- [A recovery went ahead before the gateways could have heard from a majority](recovery-too-soon.md)
- [A busy service fell behind without end on a path that reorders](reordered-packets-are-dropped.md)
- [Stalls in copies and restarts](restart-and-copy-stalls.md)
- [Two old disks could forget a result that reached no gateway](result-without-a-witness.md)
- [Three old disks did not believe a gateway that spoke of a group with another secret](seal-of-another-group.md)
- [A link between replicas kept sending packets that its path had stopped taking](silent-link-keeps-large-packets.md)
- [One slow member keeps a new service from starting](slow-member-delays-a-start.md)
- [A primary that heard slowly was elected again, twice over](slow-primary-elected-again.md)
- [A reboot held a service for a gateway that had died 3 s before](slow-roll-calls.md)
- [After a rally had come to nothing, the next was two seconds late](slow-second-rally.md)
- [`recover` refused the only copy that was left, as not whole](spoiled-last-copy.md)
- [An order to recover that had failed struck later, and overwrote better copies](stale-order-to-recover.md)
- [Nodes that had never heard of a standby could serve beside its takeover](standby-given-up-unheard.md)
- [SIGTERM to two nodes cost a service in memory its connections](stopped-together.md)
- [Distant backups could not depose a primary that was suspected, and still talked](talking-primary-is-kept.md)
- [An old disk beside an empty or old one forked the history, though there was proof](two-bad-disks.md)
- [Two replicas rallied against each other after a power cut](two-rallies.md)
- [Two stalls over 3 s](two-stalls.md)
- [A backup acknowledged a history that contradicted what it had committed](unnoticed-fork.md)
- [A new service can not lose a disk in its first moments](vacant-seat-at-the-start.md)
- [A stopped node left while its successor needed it, since a vote waited behind a backlog](vote-behind-a-backlog.md)
- [A gateway that had lost its member of etcd vouched late, and the campaign excused it](vouching-waits-for-one-member.md)

## Security

- [`--connect-to HOST:PORT` opened every UDP port of that host](connect-to-opens-ports.md)
- [`cp` out let a program write the operator's other files](copy-out-follows-links.md)
- [A replica could have its daemon read any named pipe](daemon-reads-private-pipe.md)
- [One flipped bit on a gateway's disk stopped a service](damaged-table.md)
- [An emptied list of the revoked cleared everyone](emptied-revocations.md)
- [An image's health check had no bound on its length](endless-health-check.md)
- [Any certificate could read and write all of etcd](etcd-rights.md)
- [Placements' signatures expired with a certificate that had been renewed](expired-signatures.md)
- [One false figure ended every control daemon](false-figures.md)
- [A program that forges its kernel's figures gets more memory with each restore](forged-limit-grows.md)
- [One replica's forged placement made its neighbours fail over without end](forged-placement.md)
- [Commands believed a node that had left a service, where nothing later was known](former-nodes-word.md)
- [A gateway that was renewed in place never reached etcd again](gateway-misses-renewal.md)
- [A gateway that had lost etcd believed any node](gateway-trusts-strangers.md)
- [Another machine could take a connection's route by guessing its position](guessed-position.md)
- [An export could name another service's files](import-names-others-files.md)
- [Commands followed any node's claim to a service](impostor-node.md)
- [An image's layer could unpack without bound](layer-without-bound.md)
- [Secrets reached the audit log, a temporary folder and cores](leaked-secrets.md)
- [Commands left secrets and files behind](leftovers-of-commands.md)
- [A revoked admin removed a service](lost-revocation.md)
- [A replica could hang its daemon, and grow its marker](marker-lock-left-behind.md)
- [Any user could stop backups, and seven smaller gaps in the guards](open-lock.md)
- [One service's reports filled etcd, and drove the operator's terminal](reports-fill-etcd.md)
- [A few dozen wordy replicas could make their node count as dead](reports-too-large.md)
- [Two rolled-back disks forgot answers once the gateways had restarted](restarted-witness.md)
- [A log that could not be written ended the daemon](shared-log.md)
- [A replica's sparse file ended its daemon at every start](sparse-file-ends-daemon.md)
- [An operator could remove a service with no line in the audit log](unlogged-removal.md)

## TCP and gateways

- [A gateway that came back brought requests that their clients had long given up](abandoned-request-comes-late.md)
- [The primary delivered a request that the program had aborted, after its successor](aborted-request-waits-for-a-gateway.md)
- [A service's aborted write could follow its newer one on a pooled connection](aborted-write-behind-a-pooled-one.md)
- [A failover turned an answer into a bare reset](answer-before-a-reset.md)
- [An answer before a close was cut at the first window](answer-cut-at-a-close.md)
- [`--connect-to` stayed open to any UDP server that had answered](answer-makes-a-client.md)
- [With `--connect-to`, answers went to a gateway that forbade them](answers-through-the-wrong-gateway.md)
- [A gateway's fault had a service's call served twice](call-served-twice.md)
- [A gateway that lost its route failed calls that another could carry](call-without-a-route.md)
- [A client that paused its reading waited 22 s if a gateway died](closed-window.md)
- [A gateway that kept crashing stalled clients for up to 112 s](crashing-gateway.md)
- [A new primary repeated only some of a crowd's resets](crowd-of-resets.md)
- [Datagrams just over a path's MTU never arrived](datagram-over-a-path-mtu.md)
- [One gateway's queue reset the other gateway's clients](delayed-input-times-peers-out.md)
- [Nearly every drain dropped datagrams](drain-drops-datagrams.md)
- [A link's bounce took routes away for good](dropped-routes.md)
- [A whole upload looked broken after a long outage](error-after-the-end.md)
- [Failures found in TCP](failures-tcp.md)
- [A new primary's backlog waited for windows that had not opened](first-backlog.md)
- [A second client with the same address and port could end the first's handshake](foreign-reset.md)
- [A restarted gateway cut off its machine's containers that only listen](forgotten-containers.md)
- [With `--connect-to`, a new gateway forbids datagrams to a client that has subscribed](forgotten-subscriber.md)
- [An aborted request undid a newer one that had lain in a frozen gateway](frozen-gateway-dates-early.md)
- [A gateway that lacked one service stayed out of the route for all](gateway-out-for-good.md)
- [Late segments made a client forget a gap, and what only its own timer can mend](hidden-gap.md)
- [An idle gateway lost requests on a path that another had already left](idle-gateway-keeps-a-failed-path.md)
- [An imported copy sent its own datagrams to the original](import-writes-to-the-original.md)
- [A FIN, fragments, datagrams and other services' packets went round the horizon](input-round-the-horizon.md)
- [Junk from many ports crowded out a client's lost segment](junk-crowds-replay.md)
- [Keep-alive ignored `TCP_USER_TIMEOUT`](keep-alive-ignores-user-timeout.md)
- [Clients that connected as SYN cookies ended were never answered](last-cookies.md)
- [The last open losses](last-open-losses.md)
- [After a failover, a UDP listener heard nothing more](listener-in-another-realm.md)
- [A listener's `TCP_USER_TIMEOUT` ended handshakes](listeners-user-timeout.md)
- [One keep-alive through a withdrawn gateway reset a sound client](lone-keep-alive.md)
- [After a drain, an uploader waited 15 s beside a good gateway](lone-window-update.md)
- [A gateway that came back was kept out of the route while the other was down](long-hold-down.md)
- [A hold of over 150 s lost requests that were sent with a reset](long-hold-loses-last-requests.md)
- [A primary was kept though its way to the gateways lost large packets, or a quarter of all](lossy-way-to-the-primary.md)
- [A fault of a node lost last requests that nothing conflicted with](lost-last-requests.md)
- [After a long outage, one lost datagram cost 18 s](lost-replay.md)
- [A reset that was committed and not released was never sent](lost-reset.md)
- [Packets between a replica and the gateways multiplied](multiplying-messages.md)
- [After a move, a NAT forgot an idle client's connection](nat-forgets-a-client.md)
- [A client couldn't use a port again for a minute](no-timestamps.md)
- [One old packet could hold up a connection for good](obsolete-packet.md)
- [A gateway without etcd keeps the old `--connect-to`](old-connect-to.md)
- [After 4 GiB, a gateway's old segments passed for new](old-segments-after-wrap.md)
- [A call failed for want of a route, though a good gateway carried it](one-gateways-refusal.md)
- [After an outage, the service took a round trip to last as long](outage-as-round-trip.md)
- [An outage of the gateways used up TCP's timeouts](outage-counts-against-peers.md)
- [A service could open only 28,232 connections a minute to one server](outbound-ports.md)
- [A server with `poll` reorders a frozen gateway's backlog](poll-behind-a-frozen-gateway.md)
- [Behind shared gateways, a second machine could end the first's connection](port-clash.md)
- [A client was locked out of its port, or refused as if two machines had its address](port-locked-out.md)
- [An unasked ACK ended a half-closed connection](probe-ends-a-half-closed-connection.md)
- [A probe's answer let an aborted request in behind a newer one](probes-answer.md)
- [An aborted request undid a write after two handovers in a row](queue-across-handovers.md)
- [A known queue became a path when the prompt gateway failed with the primary](queue-outlives-prompt-gateway.md)
- [A frozen gateway read a newer write before an aborted one that lay in another of its queues](queues-of-one-gateway.md)
- [A rebooted client was locked out of its port, though both gateways were well](rebooted-client-is-locked-out.md)
- [A port whose reset died with a gateway could not connect again](refused-port.md)
- [Requests waited 5 s when a gateway's way reordered them](reordered-requests.md)
- [After a failover, the program took the replay in the order of its descriptors](replay-in-descriptor-order.md)
- [A failover lost what a peer had sent just before its reset](request-before-a-reset.md)
- [A reset outlasted the answer before it](reset-after-spent-tries.md)
- [A reset could pass the last request that another gateway had yet to replay](reset-ahead-of-a-replay.md)
- [After a hold, a `connect` from a used port waited for its client's own timer](reset-forgets-a-newer-syn.md)
- [A reset looked like a clean end](reset-reads-as-end.md)
- [AF_XDP went round a new firewall](rings-pass-a-new-firewall.md)
- [Clients that stopped reading could have a primary killed](room-of-half-read-queues.md)
- [A blocking read returned fewer bytes than it had asked to wait for](short-reads.md)
- [Unanswered keep-alives shortened the timeout of a later write](silence-before-a-write.md)
- [Clients that did not read made another's writes wait](slow-readers-starve-writers.md)
- [A server that waited for a whole message hung above 64 kB](small-first-buffer.md)
- [A path MTU under 576 hung a download](small-path-mtu.md)
- [A gateway that was short of CPU collapsed](starved-gateway.md)
- [A replay in steps sets off further steps](steps-breed-steps.md)
- [An earlier connection's last ACK took another machine's route](stolen-route.md)
- [`TCP_USER_TIMEOUT` did not drop a peer that never reads](stuck-reader-outlasts-user-timeout.md)
- [Clients that don't read shrink every send buffer](stuck-readers.md)
- [A takeover never reset a client that only listened](takeover-leaves-listeners.md)
- [A thawed gateway's requests cost another gateway's last request](thaw-ahead-of-a-last-request.md)
- [A machine with a client's address got its bytes, and ended its connection](twin-ends-a-connection.md)
- [Two machines with one address got each other's datagrams](twin-gets-datagrams.md)
- [A gateway that was out of touch took clients to a program that had been replaced](unaware-gateway.md)
- [A quiet service never committed a peer's reset](uncommitted-reset.md)
- [A peer's reset was not believed once its gateway was gone or had forgotten it](unheard-reset.md)
- [A close with an urgent byte unread sent no reset](unread-urgent-byte.md)
- [A gateway that could not save its table said that it knew of a removal](unsaved-removal.md)
- [An upgrade put old and new gateways in different realms](upgrade-splits-a-realm.md)
- [Output went for ever to a gateway that had lost its clients](withdrawn-gateway.md)
- [A gateway could put one client's bytes into another's connection](wrong-packet-in-a-train.md)

## Testing

- [Tests that failed by chance, or could hang](chance-failures.md)
- [Tests that had been eased, or did not check what they were cited for](eased-tests.md)
- [The tests' disks could not fail as real ones do](gaps-in-the-faulty-disk.md)
- [The simulator and the models never tried two bad disks, deletions, or a recovery with machines gone](gaps-in-the-simulator.md)
- [A campaign passed though copies differed and commands failed](lenient-campaign.md)
- [The scale benchmark missed a whole repair](repair-between-two-looks.md)
- [The campaign took a repeated SYN for an ACK](repeated-syn-judged.md)
- [A load passed while its requests waited 6 s](stall-measured-as-silence.md)
- [A test's disk in memory waited for itself](test-disk-waits-for-itself.md)
- [On under four cores, twenty fault tests passed whatever happened](tests-that-could-not-fail.md)
- [Two tests failed by chance](tests-that-failed-by-chance-again.md)
- [Two tests failed once in a crowded run](two-failures-in-a-crowded-run.md)
- [No cluster test saw a daemon panic, and none ran what is shipped](unseen-panics.md)

## The kernel and memory

- [Any allocation was granted](absurd-allocation.md)
- [Terminals and sockets accepted requests, and ignored them](accepted-and-ignored.md)
- [An address whose family was left zero was refused](address-without-family.md)
- [An adoption hid a missed write from the scrub](adoption-hid-a-missed-write.md)
- [A program stayed behind for good](behind-for-good.md)
- [Four ways in which a program could believe that data was on disk](believed-syncs.md)
- [A failover made a sleeping `select` fail](blocked-call-begins-anew.md)
- [A program that put its gs base back entered the kernel as another carrier](borrowed-gs-base.md)
- [A thread that takes both of another's bases gets that one's results](both-bases-borrowed.md)
- [A failover to a machine whose clock was ahead ended the program's timeouts](clock-ahead.md)
- [A test of a restore counted faults that came from later cuts](counted-adoptions.md)
- [MariaDB never synced its commits](database-skips-fsync.md)
- [The upgrade moved `/dev/shm` to another device under a running program](device-changes-in-the-upgrade.md)
- [A lower `--cpus` left a pinned thread with no CPU](empty-affinity.md)
- [What other projects' tests found in the new sandbox](failures-conformance.md)
- [What real programs found](failures-programs.md)
- [Failures found in the sandbox](failures-sandbox.md)
- [A write could be missed if its page's fault was logged after its window had closed](fault-logged-late.md)
- [A FIFO's reader can see an end before its writer has begun](fifo-ends-early.md)
- [A waiting `open` lost its FIFO, and a waiting `sendfile` its place](fifo-found-again.md)
- [A file named `/dev/shm` could hang the kernel on every machine](file-named-shm.md)
- [A seccomp filter saw readings of clocks, and UDP's control messages differed in corners](filtered-clocks-and-udp-corners.md)
- [A child that was forked as its parent was killed lived on](fork-escapes-a-kill.md)
- [After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame](frames-after-a-move.md)
- [A futex's waiter slept on after its owner had ended, or its file was first written](futex-waiter-is-forgotten.md)
- [Other threads saw a private mapping of a file half made](half-made-mappings.md)
- [A handover was ordered again every second](handover-loop.md)
- [Most of ten processes starved for one `flock`](herd-starves.md)
- [A store that the host made for the program ended the tracking of its page](host-store-ends-tracking.md)
- [A brief power cut made a quiet service's timers late](idle-time-before-a-power-cut.md)
- [A drain made an idle service's timers late](idle-time-taken-for-an-outage.md)
- [A thread that waited for an inheriting mutex ran no handler](inheriting-mutex-takes-no-signal.md)
- [inotify reported a hard link under another name](inotify-names.md)
- [Datagrams that were sent with `UDP_SEGMENT` left as one](joined-datagrams.md)
- [A killed worker took one more job](killed-worker-takes-a-job.md)
- [A System V message for a sleeping receiver could be lost or stolen](last-message-lost.md)
- [A forking server's open connections waited for a lock that was behind a crowd](lock-behind-a-crowd.md)
- [A long call stalled the other processes](long-call-stalls-others.md)
- [A lost kick stopped the whole service](lost-kick.md)
- [A failover cleared a bit of MXCSR, and a tick the ID flag](lost-register-bits.md)
- [A truncation undid a store to a private mapping](lost-store-to-a-mapping.md)
- [A private mapping showed zeros where its file had grown](mapping-misses-growth.md)
- [A waiter for a semaphore's zero missed it](missed-zero.md)
- [Answered updates were lost in a failover after Linux had moved a page](moved-page.md)
- [A few odd calls fail otherwise than on Linux](odd-errors.md)
- [An overloaded server's threads let aborted writes undo newer ones](overloaded-threads.md)
- [Closing an `O_PATH` descriptor ended the process's locks](path-descriptor-ends-locks.md)
- [A blocking write to a pipe failed with `ENOMEM`](pipe-write-out-of-memory.md)
- [Half of a pointer to the kernel lay in a program's signal frames](pointer-beside-the-keys.md)
- [On Linux 6.1 a sandbox failed when two neighbouring mappings were written](protection-across-mappings.md)
- [`rdtsc` could raise `SIGSEGV`](rdtsc-faults.md)
- [After a failover, a full inotify queue made each write 700 times slower](recounted-inotify-queue.md)
- [A host that refused only `pkey_mprotect` ran no program](refused-protection-key.md)
- [A 32-bit program that saved gs and loaded it again got the wrong segment](reloaded-selector.md)
- [`MADV_REMOVE` freed none of a service's disk](removed-pages-stay-charged.md)
- [A FIFO that was opened anew reported an earlier writer's end](reopened-fifo-hangs-up.md)
- [On a slow machine, a program under `sandbox --restore-every` never ended](restores-outrun-the-program.md)
- [On crowded cores, a restore at every call came near the tests' deadline](restores-wait-for-threads.md)
- [A call that slept went on with whatever file had got its number](reused-descriptors.md)
- [A writer was not told that there was room](room-is-not-announced.md)
- [A long write to a unix stream timed out while its reader kept up](send-timeout-despite-progress.md)
- [`sendfile` and `splice` ignored a socket's timeouts](sendfile-ignores-timeout.md)
- [`sendfile` to a pipe waits where Linux gives what fits](sendfile-overfills-a-pipe.md)
- [A short write starved behind long ones](short-write-starves.md)
- [On AMD a handler found the AVX-512 registers in the wrong place](signal-frame-layout.md)
- [A busy thread took the main thread's signal, and a stop lost the save](signal-to-a-busy-thread.md)
- [Each small read of a unix stream took as long as its queue](slow-small-reads.md)
- [Small differences from Linux in signals, stamps and inotify](small-differences-in-signals-and-events.md)
- [Timers, unix datagrams and a few other calls answered otherwise than Linux's](small-differences.md)
- [Sparse pages cost replicas ten times what `--memory` counted](sparse-tables.md)
- [After one crash, Squid found itself in its old pid file for good](stale-pid-file.md)
- [A patched call could bring back old vector registers](stale-vector-registers.md)
- [`cpuid` gave the host's rate for `rdtsc`](stated-rate.md)
- [A stopped process swallowed a futex's wake-up](stopped-futex-waiter.md)
- [A stopped process group that lost its parent stayed for ever](stopped-orphans.md)
- [`sidt` across two pages never finished](store-across-pages.md)
- [A program is charged for time that it waited for a core](throttled-time-is-charged.md)
- [A `ppoll` with no time left let no signal in](timeout-before-signal.md)
- [A periodic timer that was set in the past lost its phase](timer-loses-phase.md)
- [`timerfd_settime` refused `TFD_TIMER_CANCEL_ON_SET`](timer-that-a-clock-cancels.md)
- [A long copy between files could be torn, or made twice](torn-long-copies.md)
- [A write of over 256 kB could be torn](torn-long-writes.md)
- [Small writes to a unix stream or a terminal were split, and mixed](torn-small-writes.md)
- [A stack could grow over a trampoline](trampoline-in-stack.md)
- [`SEM_UNDO` took a program past its memory limit](uncharged-undo.md)
- [A deadlock of record locks was never reported](unreported-deadlock.md)
- [A thread with its own descriptors ended its process's locks](unshared-thread-ends-locks.md)
- [An upgrade ended a program that calls `modify_ldt`](upgrade-refuses-modify-ldt.md)
- [After a failover, forked workers stayed slow for good](workers-copy-their-table.md)

## Other

- [A forking server served only the clients that had left](serving-only-those-who-left.md)
