# A replica could hang its daemon, and grow its marker
Area: Security

- **Showed.** A replica sent its daemon a base file that never ended, left its marker's descriptor unread in the same socket, and exited. The daemon
  then waited for a lock that it held itself, and followed etcd no more. By the code, a replica could also fill `/run` through that descriptor, or
  hand the daemon a socket whose `close` waits.
- **Cause.** The lock ended only with its last descriptor, and work that the daemon did for a process outlived that process.
- **Fix.** The daemon unlocks the marker once it has reaped the process. The replica keeps only a descriptor that can't write. A base file must come
  by a pipe, which is given up when its sender ends. The jail forbids `SO_LINGER`.
- **Test.** `what_a_replica_keeps_of_its_marker_can_neither_grow_it_nor_lock_out_the_next`, `a_file_that_never_ends_is_given_up_with_its_sender`,
  `security::jail::hostile_code_in_a_replica_stays_in_its_jail`.
- **Cost.** Two more descriptors in the daemon for each replica.
