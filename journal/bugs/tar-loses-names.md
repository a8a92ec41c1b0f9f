# A tar lost names, owners and times, and a dropped ACL gave more access
Area: Commands and control

- **Showed.** In a POSIX tar, a name of over 100 bytes with a line break was cut, so two files became one, which root owned. Times before 1970 or after 2242 became 0, and a file from `pzstd` was "no tar".
  A user whom an ACL barred could read the file once that was dropped, and `--copy` gave the owning group the ACL's mask. `--copy` also took paths in `/proc`, where nothing appeared, and replaced devices.
- **Found by** independent checks of the design and of the known issues, each by a model.
- **Cause.** The `tar` library splits extended headers at line breaks, and ignores their times. Only the owning group's entry narrowed a mode, and only for a machine's root. Only `--secret` checked its path.
- **Fix.** Machines' tars and images' layers take every field from one parser (`sandbox/src/base/oci/members.rs`). Every way in narrows a mode by one rule (`base/attributes.rs`), and `--copy` and `--secret` share their check.
- **Test.** The sandbox's `roots::`, and `nobody_gains_by_an_acl_that_is_dropped`.
- **Cost.** A group or the others can lose access that only one named user lacked. A member of over 8 GB whose long name has a line break is refused, since the library would lose its place.
