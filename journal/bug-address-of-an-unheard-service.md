# `run` can pick the address of a service that the control plane has not heard of

- **Showed.** etcd is wiped, every control daemon restarts, and all three nodes of a service are out of touch with etcd. The next `run` gets that service's address. Gateways keep the first service there, so its clients notice nothing, but the new one's clients reach the wrong program.
- **Cause.** Nothing that places a service knows of the first one: only its nodes and the gateways do.
- **Open.** [The other cases](bug-etcd-behind-the-fleet.md) are covered by reports and by what control daemons remember. For this one, gateways would have to tell the control plane which addresses they route. That needs a new key of theirs in etcd, and has not been tried.
- **Test.** `lost_etcd::run_avoids_the_address_of_a_service_that_only_gateways_know`
- **Cost.** None.
