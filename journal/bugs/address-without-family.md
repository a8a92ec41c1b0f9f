# An address whose family was left zero was refused
Area: The kernel and memory

- **Showed.** `bind` to any address, and `sendto` over UDP, failed with `EAFNOSUPPORT` if `sin_family` was zero.
- **Found by** an independent check of clients and real servers.
- **Cause.** Linux allows both, for old programs. We did not.
- **Fix.** We allow the same two (`kernel/src/net/inet_address.rs`).
- **Test.** `syscalls::inet_socket::an_address_without_a_family_will_do_*`.
- **Cost.** None.
