# Two old disks could forget a result that reached no gateway

- **Showed.** In the simulator. While no gateway can be reached, all three voters store an epoch, and an operator sees its log line or its command's result. Then two disks are rolled back, and the third machine stays off.
  The gateways returned and vouched for the two, which went on without that epoch. No client had seen it.
- **Cause.** What every voter has stored commits without a witness, so that commands work while the gateways are down. The gateways' word says nothing of that, and both disks could be old.
- **Fix.** A majority goes on by the gateways' word only if one of it has kept its vote, and so has all that every voter stored, or if the third voter is heard too.
- **Test.** `scripts::what_all_voters_stored_*`, in `simulator`, and the flaw `NobodyNeedRemember` of the model `rally`. The oracle no longer excuses a loss of what a voter's sound disk still has.
- **Cost.** If two machines reboot together while the third is off, the service waits for it or for `--trust-disks`, as in the first release. One reboot beside a dead machine goes on, and so does a power cut of all that costs one disk.
- **Left.** The same with all three disks bad: two old, and the third wiped, old or full. Take a second history, in which the power fails before that epoch commits, and only the third disk is bad.
  The two disks, the third's hello and the gateways' records are the same in both, and the second must go on. So no rule for rallies can close it.
- **Tried in vain.** On paper: always waiting for a gateway before such an epoch commits. A new term commits all before it, so while the gateways are down no primary could start,
  and no command, drain or export could end. That would keep an operator from the data just when it is needed.
