# A link between replicas kept sending packets that its path had stopped taking
Area: Replication

- **Showed.** Packets of over 1,450 bytes were lost between a primary and its backups. All clients waited 2 to 10 s or more.
- **Found by** an independent check of replication, by a model.
- **Cause.** A link went back to small packets only after a declared loss. That takes an acknowledgement, and its probes went out in large packets with the waiting data.
- **Fix.** Silence counts as such a loss (`wire/src/quic/congestion.rs`). The longest wait became 0.2 s, with no failover.
  That alone did not pass the cluster test: a virtual device hands a run of small datagrams on as one large packet. So a link that is silent, or loses a tenth, sends them singly.
- **Test.** `a_busy_link_goes_on_at_once_*` in `wire`, and `lossy_ways::large_requests_*`.
- **Cost.** For 3 s after a peer's silence, its link makes a system call for each 1,200 bytes.
- **Left.** A new link and a copy begin over TCP, which such a path stops. That replica is [replaced](failing-copies-keep-seat.md).
