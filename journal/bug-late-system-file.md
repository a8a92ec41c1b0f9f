# A system file that is first opened after a move comes from the new machine

- **Showed.** With `/etc/issue` different on each node, a service read the second machine's after a failover, and nothing said so.
- **Cause.** Without `--image`, the machine's system folders are the program's base, and a file is copied to the backups only when it is first opened.
- **Open.** It is now told: the image records where the program began, and `status NAME` names the last eight system files that it took from other machines, whether or not they differ.
  A file that the new machine lacks is not named, since every program looks for many that no machine has.
  It can't be prevented but by what `--image` and `--copy` do. The first machine may be gone for good when the file is wanted, so its bytes must have left before, and any of the
  machine's files may be the one.
- **Test.** `unlike::a_system_file_that_is_first_opened_after_a_move_is_the_same_or_named`. It asserts that the file is named, and expects it to differ.
- **Cost.** A record of a new kind, 166. In an image without it, every machine counts as another. A new field in reports and in `status --json`, `foreign_files`.
- **Tried in vain.** Nothing was built, but two ways to name only what does differ were weighed. The package database misses whatever was changed by hand, in `/etc` and `/opt` above all.
  A hash of every file reads gigabytes on each machine, is stale after any upgrade, and still doesn't have the bytes.
