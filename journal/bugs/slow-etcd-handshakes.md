# Daemons never got through to a slow etcd
Area: Commands and control

- **Showed.** On emulated machines, etcd [fell behind and stayed so](../runs/packaged.md#not-mended), busy with handshakes that were never finished. With 600 ms on the way from etcd, a node that restarted never came back.
- **Cause.** A daemon gave up connecting after 1.5 s, which is right for one renewal of a lease. But TCP, TLS and the lease take three round trips, and each try cost etcd a handshake.
- **Fix.** Each time that every member was too slow, the next tries have twice as long, up to 6 s (`control/src/store/mod.rs`). A member that refuses at once doesn't count.
- **Test.** `reprotection::a_node_gets_through_to_an_etcd_whose_handshakes_are_slow`. It slows etcd's link, and not its processor. The emulated machines were not tried again.
- **Cost.** After all of etcd has been silent, a daemon may spend 6 s on a member that is still away, and not 1.5 s. Services don't wait for that.
