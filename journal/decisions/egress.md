# Where a service may connect to
Area: Operating and security

- **Problem.** A program could connect to anything that a gateway reaches, the cluster's own daemons included.
- **Choice.** Gateways judge each SYN and datagram by `--connect-to`, with no table of connections, and refuse with ICMP.
- **Result.** `connect` fails at once, and neither a broken kernel nor a broken replica can get round it. Stray TCP segments still pass.

These options were weighed by reasoning; only the last was built.

| Where | Why not |
|---|---|
| In the kernel's `connect` | The program can write over its kernel. |
| In the replica | It parses what the sandbox gives it, so it is the next thing to fall. It also doesn't know where the daemons are. |
| In the gateway, tracking connections | A gateway holds nothing that can't be lost. After a restart it would drop answers to clients that only listen. |
| In the gateway, by the SYN | Segments of no connection reach any address. Linux answers them with resets, so they serve only an accomplice. |

**Ports, not machines.** Closing the daemons' whole machines would be simpler, but a small cluster's database often shares one. A gateway
may not read the list of the other gateways or of empty nodes, so the usual ports of those are closed on every address outside the
services' network. One that listens on an unusual port, and that this gateway doesn't know, stays reachable; it still wants a certificate for all but `/health`.

**`any` doesn't include the daemons.** Otherwise `--connect-to any:7000-8000` would open them by accident.
