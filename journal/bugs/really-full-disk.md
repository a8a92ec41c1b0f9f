# A primary whose disk was really full could not be drained, replaced or stopped
Area: Disks and files

- **Showed.** With a node's data folder on a file system that something else had filled, `drain` and `stop` never returned, and the replica was never replaced.
- **Cause.** The daemon passed on a placement, an intent or the list of gateways only once it had saved it, and the replica read a new intent from that file.
- **Fix.** A save that fails stops nothing, and is tried again every two seconds. The assignment reaches the replica in a file in memory.
- **Test.** `disks::a_primary_whose_daemon_cannot_save_its_assignment_can_be_stopped_started_and_drained`
- **Cost.** A node that restarts before its disk has room knows an older assignment, until etcd or a peer tells it again.
- **Tried against it.** On a file system that was really full: a reboot, a new system file, `cp`, `export`, and a power cut, which showed [another bug](full-disk-in-a-rally.md).
  A `cp` into such a service [makes it hand over](copy-into-a-full-primary.md). Test: `disks::a_primary_whose_file_system_is_full_*`.
