# `run` can pick the address of a service that the control plane has not heard of

- **Showed.** etcd is wiped, every control daemon restarts, and all three nodes of a service and all gateways are out of touch with etcd. The next `run` gets that service's address. Gateways keep the first service there, so its clients notice nothing, but the new one's clients reach the wrong program.
- **Cause.** Nothing that places a service knows of the first one: only its nodes and the gateways do.
- **Open.** [The other cases](bug-etcd-behind-the-fleet.md) are covered by nodes' reports, by the addresses that gateways list in etcd, and by what control daemons remember. This one looks to the control plane just like a new cluster. Refusing `run` until a gateway has joined would close it for all but a gateway that is new too, and has not been tried.
- **Test.** `lost_etcd::run_avoids_the_address_of_a_service_that_nobody_reports`
- **Cost.** None.
