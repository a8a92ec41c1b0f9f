# Expired certificates could not be renewed one daemon at a time
Area: Commands and control

- **Showed.** All certificates expired, and clients noticed nothing. The renewal then stopped the traffic, and a service in `memory` mode held until a loss was accepted.
- **Found by** an independent check of the operator's tools.
- **Cause.** Credentials were read only at a daemon's start. A daemon with new ones could shake hands with none of the others, so no restarted replica caught up.
- **Fix.** A node or gateway whose certificate has expired looks in its folder every second, and uses renewed ones at once. A node passes them on to its replicas (`Credentials::follow_renewals`).
- **Test.** `security::placements::a_service_in_memory_serves_on_while_expired_daemons_are_renewed_one_at_a_time`.
- **Cost.** A thread in each node and gateway, and a signature for each of the tunnel's handshakes. New connections to etcd still need the restart.
