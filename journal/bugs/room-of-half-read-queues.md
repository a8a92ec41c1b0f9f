# Clients that stopped reading could have a primary killed
Area: TCP and gateways

- **Showed.** 435 clients each asked a service with `--memory 32M` for 4 MB, and read five sixths of it. A hundred more sent what the program did not read. The primary passed its jail's 2.1 GB and was killed. The service failed over, and lost nothing.
- **Found by** review of the bounds on buffers.
- **Cause.** The bound of 256 MB on sockets counts their bytes. But a queue kept its room until that was eight times its bytes, so those took 1.7 GB.
- **Fix.** A queue keeps room for two and a half times its bytes at most, and moves them to a new place, so that the old one is free as a whole (`state/src/queues.rs`). With the same clients, and two failovers, no replica then passed 1.3 GB.
- **Test.** `a_queue_that_is_read_in_part_gives_up_most_of_its_room`, in `state`.
- **Cost.** A queue that shrinks is copied more often. That was not measured.
