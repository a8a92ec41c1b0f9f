# Small differences from Linux in signals, stamps and inotify
Area: The kernel and memory

- **Showed.** A unix datagram socket that has only polled as full gets no `SIGIO` for room. A peer's half close gives `POLL_HUP` for `POLL_IN`. `SO_TIMESTAMP` and `SO_TIMESTAMPNS` don't replace each other.
  `FUTEX_TRYLOCK_PI` on a dead owner gives `EAGAIN` for `ESRCH`. A terminal without its master lacks `POLLERR`. inotify reports an unlinked name under another link, or in `/dev/shm` not at all, and orders some events otherwise.
- **Found by** an independent check of the fixes to system calls, by a model. Of its 400 random histories of files, 8 differed, against 313 before those fixes.
- **Cause.** For inotify: a file that was opened by its inode's own name had no record of that name, and followed the inode when that took another. Each of the rest was a rule of Linux's that we lacked.
- **Fix.** When a name goes, the files that were opened by it keep it (`fs/via.rs`), and pass it on through `/proc/self/fd`. Its directory lasts as long as they do. A change of length or time is never excluded.
  A poll that finds a datagram socket full counts as a refused write. A unix socket signals a hang-up only when a poll would show one. Both kinds of lock ask in one place whether the owner lives.
  Of 800 random histories with every kind of step, none differs now, and 467 did.
- **Cost.** Removing a name of an open file searches the service's open files, if the file has a second name or anything is watched. One more kind of record in state version 3.
- **Tests.** In `tests/syscalls`: five cases of `file_events.c` from `a_file_is_opened_before_it_is_emptied` on; `a_datagram_socket_that_*_found_full_*` and `a_unix_stream_signals_a_hang_up_*` in `room.c`; `each_kind_of_time_stamp_*`; `either_side_can_hang_up`; `an_inheriting_lock_that_nobody_waited_for_*`.
