# A second client with the same address and port could end the first's handshake
Area: TCP and gateways

- **Showed.** By reading. If the second SYN came just after a failover, or before the first was answered, the SYN-ACK went to the second machine. Its reset had the right number, and was believed.
- **Cause.** Only the primary knew which gateway a connection had come by, and a new one knew nothing.
- **Fix.** A gateway says whether a client is on its own machine. Such a connection saves that *realm*, and takes a reset without an ACK from no other (`tcp/src/provenance.rs`).
  Only the gateways that are told [`unique_clients`](port-clash.md) are one realm. Among others, a connection's realm follows its bytes.
- **Test.** `only_the_clients_own_machine_can_reset_its_handshake_even_after_a_takeover`, in `tcp`; `another_machines_client_with_the_same_port_is_refused`, in `replica`.
- **Cost.** A new kind of record: one for each connection through any other gateway, written once. A connection that was saved without it gets it with its next byte.
