# A canary that had crashed passed a release that exits with 0
Area: Commands and control

- **Showed.** The first three of seven servers had crashed, and the new release printed its usage and exited with 0. All three passed at once. The batch had then grown to four, so the four sound servers were restarted together.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Only a program that had a port at that moment counted as a server, and any other may finish. That also left out one that `--restart` was about to start again, or that had yet to listen.
- **Fix.** A replica also tells whether the program lacks a port that it had (`Details::lacks_a_port`), and a rollout or an `update` asks that of a program that has exited too.
  The health record had those TCP ports. It now also notes the loss of a UDP port that is below 1024 or has had a client.
- **Test.** `life::canaries::a_server_that_had_crashed_*`, and `a_udp_port_that_was_for_clients_*` in `replica-process`.
- **Cost.** A job that listens while it runs can't be told from a server that has ended. It never passed a rollout that found it running, and now fails one that finds it finished too. `update NAME` still changes it.
- **Left.** A server that has never got as far as to listen is taken for a job. So is any that has exited on a node of e60a440, which doesn't tell of lost ports.
  A crashed UDP server's next release need not listen at that port to be healthy.

What was left here has ended with [declared jobs](../decisions/declared-jobs.md).
