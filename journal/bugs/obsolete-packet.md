# One old packet could hold up a connection for good
Area: TCP and gateways

- **Showed.** By reading the fix for [a stolen route](stolen-route.md), and then in the tests. A packet was lost on its way to a gateway, and the download had gone 8 MiB further when the primary sent it again.
  Or a reset was still seeking its gateway when a new connection began between its ports. After that nothing reached the client.
- **Cause.** Any packet that was far from where the carrier had seen its client made the primary forget that carrier. The old packet then waited for a route, with the new ones behind it.
  Each time that the gateway claimed the connection, the old packet went first, and made the primary forget again.
- **Fix.** A route remembers where the service's last packet stood. A packet that is routed again, and is far from that, is dropped (`replica/src/output/mod.rs`). TCP sends again whatever still matters.
- **Test.** `a_packet_that_was_lost_far_back_in_a_download_does_not_hold_up_the_rest` and `a_reset_that_still_seeks_its_way_does_not_hold_up_a_new_connection_between_its_ports`, in `replica`.
- **Cost.** One more look-up for each packet that is routed again.
