# A server that waited for a whole message hung above 64 kB
Area: TCP and gateways

- **Showed.** A server peeked with `MSG_WAITALL` for 80,000 bytes, which never came. Linux holds 100,000 with no setting.
- **Found by** an independent check of clients, by a model.
- **Cause.** A [receive buffer](../decisions/growing-buffers.md) began at 64 kB, and grows only as it is read. That is Linux's first window, but its first buffer has 128 kB.
- **Fix.** It begins at 128 kB (`tcp/src/connection/autotuning.rs`).
- **Test.** `patience::a_new_connection_buffers_*`, in `tcp`.
- **Cost.** An overloaded service may keep twice as much backlog for each connection. That was not measured.
