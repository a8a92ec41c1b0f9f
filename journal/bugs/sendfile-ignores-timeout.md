# `sendfile` and `splice` ignored a socket's timeouts
Area: The kernel and memory

- **Showed.** A client that stopped reading held a thread for ever, in spite of `SO_SNDTIMEO`.
- **Cause.** They waited by a way of their own.
- **Fix.** `OpenFile::wait_for` applies the timeouts, and both use it.
- **Test.** `syscalls::cut_short::sendfile_and_splice_keep_to_a_sockets_timeouts`.
- **Cost.** None.
