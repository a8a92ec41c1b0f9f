# A call that slept went on with whatever file had got its number
Area: The kernel and memory

- **Showed.** A thread waited in `sendfile`, another closed the socket, and the rest of the file went to the next client.
- **Cause.** A woken call is made again from its registers. Only the first argument of the calls on one list was kept, and `sendfile` lost sight even of that.
- **Fix.** Every argument that a handler takes as a descriptor is kept while its call sleeps (`kernel/src/file/kept.rs`), so no list can be out of date.
  `io_submit`, `sendmsg` and `waitid` name those that are elsewhere. `F_SETLKW` keeps the origin of its range, and fails if its descriptor has gone, as on Linux.
  Two other things were [looked up again](fifo-found-again.md) still: a FIFO's path, and the position of `sendfile`.
- **Test.** `syscalls::reused_descriptors::*`, such as `sendfile_keeps_its_socket`.
- **Cost.** A new kind of record, 50. A call that was saved without one looks its number up once more. A blocked `epoll_wait` now changes two small records. Speed was not measured.
