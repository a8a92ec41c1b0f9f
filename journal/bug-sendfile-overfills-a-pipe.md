# `sendfile` to a pipe waits where Linux gives what fits

- **Showed.** Asked to send 1 MB to an empty pipe, it blocked. Linux returns 65,536.
- **Cause.** It treats a pipe as it does a socket.
- **Open.** Nothing has been tried. It should return once it has moved something and the pipe is full.
- **Test.** `open_bugs::sendfile_to_a_pipe_gives_what_fits`.
- **Cost.** A thread that would then have read the pipe hangs.
