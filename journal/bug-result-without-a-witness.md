# Two old disks can forget a result that reached no gateway

- **Shows.** In the simulator. While no gateway can be reached, all three voters store an epoch, and an operator sees its log line or its command's result. Then two disks are rolled back, and the third machine stays off.
  The gateways return and vouch for the two, which go on without that epoch. No client had seen it.
- **Cause.** What every voter has stored commits without a witness, so that commands work while the gateways are down. [Gateways are told of it](bug-gaps-in-the-witness.md), but only once, and nothing waits for that.
- **Open.** All that answers is then the same as if the epoch had never been cut.
- **Test.** `open_bugs::what_all_voters_stored_out_of_the_gateways_reach_is_not_forgotten_by_two_old_disks`, in `simulator`, is expected to fail.
- **Not built.** Always waiting for a gateway would close it. No command would then end, and no primary start, while the gateways are down.
