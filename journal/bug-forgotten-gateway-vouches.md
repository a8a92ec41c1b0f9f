# A forgotten gateway can vouch for an old disk

- **Shows.** In the simulator. A service's only gateway is cut off, forgotten and replaced. Then etcd and the primary die, and the backup that had kept up comes back with a disk from before the change.
  The old gateway returns and vouches for that disk and a third that lags. They go on without the answers that its successor let out.
- **Cause.** Neither disk, nor either node's list, has heard of the successor, so nobody asks it. The old gateway does not know that it was forgotten.
- **Open.** [Every gateway that the node lists must vouch](bug-gaps-in-the-witness.md), which closes this once the node hears from etcd, or if one gateway is in both lists.
- **Test.** `open_bugs::a_forgotten_gateway_vouches_for_no_old_disk_while_etcd_is_down`, in `simulator`, is expected to fail.
- **Tried in vain.** On paper: letting only the old gateways or all voters witness a new list. A machine that dies with a copy and the only gateway would then hold its services for good.
