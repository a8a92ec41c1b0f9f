# A restarted gateway cut off its machine's containers that only listen
Area: TCP and gateways

- **Showed.** A container waited in Redis's `BLPOP`, behind a gateway with `clients = []`, which was restarted. Its job never came, if that was pushed meanwhile or after a later drain. In the end it was reset.
- **Found by** an independent check of clients.
- **Cause.** A gateway offers to reach the machine's own addresses, those in `clients`, and those that it has heard since its start. A silent container is none of them.
- **Fix.** Such a gateway saves the last 65,536 other addresses that it has heard, in `containers.txt` in its data folder, and offers them until the machine's next boot (`gateway/src/daemon/containers.rs`).
- **Test.** `gateways::a_container_that_only_listens_*`.
- **Cost.** A thread, and a file that is written when a new address is heard. The first release saved none, so the restart that upgrades from it still has this effect, until each container's address has sent anything.
- **Later.** An independent check of the operator's tools flipped one bit, and the whole list was dropped without a word. Now only the damaged line is, with a warning: `a_bad_bit_costs_only_*`, in `gateway`.
- **Later still.** A disk that took no writes from a container's first packet until the restart had the same effect, and so had damage to its own line or to the first.
  Now another thread keeps a second copy in `/run/understudy-gateway`, or for root in `/run/understudy-gateway-of-root`, and a restart offers what either copy has. The file is named after the data folder, since a machine may have several gateways.
  Tests: `a_container_is_remembered_though_*`, in `gateway`, and `gateways::a_container_that_only_listens_is_reached_though_*`.
  That costs a thread, up to 1 MB of memory until the next boot, and a `RuntimeDirectory` in the unit. A gateway that is neither root nor given that folder has only its disk, and warns of that at its start.
  `/dev/shm` would need no such folder, but the unit's `RemoveIPC` empties it, and any user could take the name first.
- **Weighed.** To offer whatever the machine routes to a device of its own. It would then also take services' calls to hosts on its networks, whose answers go elsewhere, and to containers that only another machine has.
