# A forgotten gateway could vouch for an old disk
Area: Replication

- **Showed.** In the simulator. A service's only gateway is cut off, forgotten and replaced. Then etcd and the primary die, and the backup that had kept up comes back with a disk from before the change.
  The old gateway returns and vouches for that disk and a third that lags. They went on without the answers that its successor let out.
- **Cause.** Neither disk, nor either node's list, has heard of the successor, so nobody asks it. The old gateway did not know that it was forgotten. Only etcd does.
- **Fix.** A gateway that is questioned asks etcd whether it is listed, and vouches only within a second of a read that says so. The deciding question comes 1.2 s after each replica's start,
  so that read is later than whatever an old disk has forgotten. A gateway that finds itself unlisted vouches for no service until it has a new grant, even once it is listed again.
- **Test.** `scripts::a_forgotten_gateway_*`, in `simulator`, and the flaw `ForgottenGatewayVouches` of the model `rally`.
- **Cost.** While etcd is down, a reboot beside a dead machine holds the service until etcd is back, or until `--trust-disks` (`scripts::a_reboot_beside_a_dead_machine_holds_only_*`). Failovers still need no etcd.
  A gateway reads one key, up to ten times a second, while a service has no majority. The campaign's checker excuses that wait, [while etcd itself can't serve](vouching-waits-for-one-member.md).
- **Tried in vain.** On paper: letting only the old gateways or all voters witness a new list. A machine that dies with a copy and the only gateway would then hold its services for good,
  and any order that ended that hold would open the gap again.
- **An independent check by a model** read the counterexample, and did not run it. Its first and last cases differ only in machines that are dead or have gone back, so no rule on those that answer can serve in one and hold in the other.
