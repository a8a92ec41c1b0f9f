# A service could open only 28,232 connections a minute to one server
Area: TCP and gateways

- **Showed.** Beyond 470 a second, a proxy's `connect` failed with `EADDRNOTAVAIL`. Linux has no such limit when the server closes first.
- **Cause.** Both ends of a close are remembered for a minute, and `connect` avoided every remembered route.
- **Fix.** It passes over 64 such ports, and then takes the next. The new connection starts ahead of the old one's numbers.
- **Test.** `connections_to_one_server_do_not_run_out_of_ports`, in `tcp`.
- **Cost.** None known.
- **Then,** a review found that each connection still had a port to itself. So a service could have only 28,232 open to all servers together.
  As on Linux, connections to different peers now share ports. Test: `connections_to_different_servers_share_ports_*`. No saved form changes.
  Beside 5,000 SYNs that nobody answered, a client waited 0.2 s at most, also through a failover. Beside 60,000, on crowded cores, it waited 2.9 s.
