# `sendfile` to a pipe waits where Linux gives what fits
Area: The kernel and memory

- **Showed.** Asked to send 1 MB to an empty pipe, it blocked. Linux returns 65,536.
- **Cause.** It treats a pipe as it does a socket.
- **Fix.** It returns once it has moved something and the pipe is full. `splice`, `tee` and `vmsplice` already did.
- **Test.** `syscalls::pipe::sendfile_to_a_pipe_gives_what_fits`.
- **Cost.** None.
