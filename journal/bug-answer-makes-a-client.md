# `--connect-to` stayed open to any UDP server that had answered

- **Showed.** After `update --connect-to none` and a restart, new sockets still reached a server that the service had asked before.
- **Found by** an independent check of the guards, by a model.
- **Cause.** The sender of every datagram counted as a client, which a service may always answer.
- **Fix.** The image also has the flows in which the service wrote first. What comes back on those makes no client (`replica-process/src/program/connect_to.rs`).
- **Test.** `an_answer_makes_no_client_*`, in `replica-process`.
- **Cost.** A record of about 25 bytes for each such flow, 65,536 at most, of a new kind.
- **Left as it is.** Servers that the release has already saved as clients can't be told from real ones, and stay so until newer clients displace them.
