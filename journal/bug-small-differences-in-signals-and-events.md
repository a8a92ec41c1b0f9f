# Small differences from Linux in signals, stamps and inotify

- **Showed.** A unix datagram socket that has only polled as full gets no `SIGIO` for room. A peer's half close gives `POLL_HUP` for `POLL_IN`. `SO_TIMESTAMP` and `SO_TIMESTAMPNS` don't replace each other.
  `FUTEX_TRYLOCK_PI` on a dead owner gives `EAGAIN` for `ESRCH`. A terminal without its master lacks `POLLERR`. inotify reports an unlinked name under another link, or in `/dev/shm` not at all, and orders some events otherwise.
- **Found by** an independent check of the fixes to system calls, by a model. Of its 400 random histories of files, 8 differed, against 313 before those fixes.
- **Open.** No fix has been tried, and no test shows them.
