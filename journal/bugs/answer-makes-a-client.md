# `--connect-to` stayed open to any UDP server that had answered
Area: TCP and gateways

- **Showed.** After `update --connect-to none` and a restart, new sockets still reached a server that the service had asked before.
- **Found by** an independent check of the guards, by a model.
- **Cause.** The sender of every datagram counted as a client, which a service may always answer.
- **Fix.** The image also has the flows in which the service wrote first. What comes back on those makes no client (`primary/src/connect_to.rs`).
- **Test.** `an_answer_makes_no_client_*`, in `replica-process`.
- **Cost.** A record of about 25 bytes for each such flow, 65,536 at most, of a new kind.
- **Left as it is.** Servers that the release has already saved as clients can't be told from real ones, and stay so until newer clients displace them.

## After the upgrade

- **Showed.** For a service that e60a440 had started, `update --connect-to none` left 49 of 50 datagrams going to a server that had answered before.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** That release saved such servers among the writers, and their next answer saved them anew.
- **Fix.** A row of that release counts only for a port that the program has chosen itself, or one outside the kernel's range. Traffic at other ports doesn't renew it.
- **Cost.** Under `--connect-to`, a client from before the upgrade gets no answers from a port that the kernel chose, until it takes a new port of its own.
- **Test.** `a_writer_of_the_last_release_is_not_reached_*`, in `replica-process`.
