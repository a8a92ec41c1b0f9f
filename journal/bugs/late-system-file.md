# A system file that is first opened after a move came from the new machine
Area: Disks and files

[One tree for each service](../decisions/one-tree.md) has mended this. What follows is what was done and tried before that.

- **Showed.** With `/etc/issue` different on each node, a service read the second machine's after a failover, and nothing said so.
- **Cause.** Without `--image`, the machine's system folders are the program's base, and a file is copied to the backups only when it is first opened.
- **Fix.** For `/etc`, where even machines with the same packages differ. A new service packs it into one base file, and sees that from then on, names and gaps too (`sandbox/src/base/settings.rs`).
- **Fix.** Of one more part. A file that the program had seen with `stat`, or in a listing, came with the new machine's bytes under the old one's time, so no cache could notice.
  It now takes that machine's time as it is opened, as after an upgrade (`kernel/src/fs/tree.rs`).
- **Left open then.** The bytes of all other files, which were 8 GB on one machine, and those of a service that the first release began. It is now told: the image records where the program began, and `status NAME` names the last eight system files that it took from other machines, whether or not they differ.
  A file that the new machine lacks is not named, since every program looks for many that no machine has.
  It can't be prevented but by what `--image` and `--copy` do. The first machine may be gone for good when the file is wanted, so its bytes must have left before, and any of the
  machine's files may be the one.
- **Test.** `unlike::a_system_file_that_is_first_opened_after_a_move_is_the_same_or_named`. It asserts that `/etc/issue` is the first machine's and that a file in `/usr` is named, and expects that one to differ.
  For `/etc` also `base::tests::the_first_machines_settings_are_seen_on_every_other`, in `sandbox`.
  For the time, `unlike::another_machines_file_does_not_pass_for_the_one_that_the_program_has_seen`.
- **Cost.** A record of a new kind, 166. In an image without it, every machine counts as another. A new field in reports and in `status --json`, `foreign_files`.
  One more round trip at a base file's first opening. Setting its time now copies it, as opening does.
  For `/etc`, a record of kind 133, and one more base file: 2.3 MB for 1,350 names. A service no longer sees what is changed there after it was first run.
- **Tried in vain.** For the other files nothing was built, but two ways to name only what does differ were weighed. The package database misses whatever was changed by hand, in `/etc` and `/opt` above all.
  A hash of every file reads gigabytes on each machine, is stale after any upgrade, and still doesn't have the bytes.

  A fingerprint at the service's start was measured, by a script on a busy machine with 133,000 files and 8 GB. Names, sizes and times took 7 s, and a fiftieth of the contents 1.3 s.
  With one, a service could refuse a machine that differs, or hold at a file that does. But all machines differ, in `/etc/hostname` if nowhere else, so it would refuse every failover.
  And a hold would last for ever once the first machine was dead or upgraded, for a file such as `/etc/hosts`. Neither was built.
- **Later.** Setting a time on a system file copies it first, which stopped the whole service for 0.5 s at 117 MB. It now waits for the copy as `open` does. Test: `pinning::setting_a_large_files_time_holds_up_nothing_else`, in `sandbox`.
- **Later.** A time that the first release had let a program set on an unopened file gave way to the machine's when the file was opened. In a service which that release began, a file whose
  attributes were changed now keeps its time, unless its size differs. Record 53 marks all other services. Test: `fs::tree::tests::a_time_that_the_first_release_set_on_an_unopened_file_is_kept`, in `kernel`.
- **Measured again,** for a check that would fail loudly at the first opening. An index of names, sizes and times takes 0.9 s of processor time at each launch, and 1.8 MB, for 138,000 files.
  But 22,000 of those, mostly `.pyc`, are made at installation, so their times differ between machines with the very same packages. Sizes alone miss the test's own file, and contents are 8 GB to read.
  And any such check fails a sound fleet: after a week's patching no machine has the first one's files, so every older service would lose each changed program and library that it had yet to open.
  Linux gives a running program the new file then, as we do. So the first machine's bytes must be copied beforehand, which is `--copy`, or the two cases can't be told apart.
- **Tried, and too slow to be the rule.** To have every service take all of its machine's files along, by `--copy`, on four nodes that share four cores and a busy disk. A plain `run` took 1.1 s.
  With `/usr/include` (8,000 files, 132 MB) it took 27 s, and 34 s for a second service with the same files. With `/usr/share` (60,000 files, 1.1 GB) the service was not yet serving after 150 s, and its primary took 61 MB where it takes 2.
  All of `/usr` has 133,000 files and 6.6 GB, and each replica that is rebuilt would need them too.
- **Why nothing less will do.** A client chooses which file the program opens, and the first machine may die at any time after the first answer. So each of its files must be on another machine before that answer, or be known to be the same there,
  which takes reading both, and keeping it through every patch. A copy in the background leaves the bug as it is until it ends, and to hold at a file that has not come is to hold for ever. A store of each machine's files, shared by its services, would make
  later starts cheap. It would need a new kind of base, a new transfer and its own collection of garbage, and was not built.
