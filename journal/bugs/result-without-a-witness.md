# Two old disks could forget a result that reached no gateway
Area: Replication

- **Showed.** In the simulator. While no gateway can be reached, all three voters store an epoch, and an operator sees its log line or its command's result. Then two disks are rolled back, and the third machine stays off.
  The gateways returned and vouched for the two, which went on without that epoch. No client had seen it.
- **Cause.** What every voter has stored commits without a witness, so that commands work while the gateways are down. The gateways' word says nothing of that, and both disks could be old.
- **Fix.** A majority goes on by the gateways' word only if one of it has kept its vote, and so has all that every voter stored, or if the third voter is heard too.
- **Test.** `scripts::what_all_voters_stored_*`, in `simulator`, and the flaw `NobodyNeedRemember` of the model `rally`. The oracle no longer excuses a loss of what a voter's sound disk still has.
- **Cost.** If two machines reboot together while the third is off, the service waits for it or for `--trust-disks`, as in the first release. One reboot beside a dead machine goes on, and so does a power cut of all that costs one disk.
- **Later.** To be heard was not enough. A third voter whose disk was full, and so could pledge nothing, still had the result, and the two old disks went on without it.
  The log now marks each epoch that an operator may learn of, and a hello names the last such epoch or membership. If that is beyond the best log, the gateways' word does not do.
  Test: `two_old_disks_do_not_go_on_without_a_result_that_a_full_one_has`, in `replica`.
  That costs a fourth kind of log entry, and a hold after an honest power cut in which such an entry had reached only a disk that is then full. Room on that disk ends it, and so does `--trust-disks`.
- **Left.** The same with all three disks bad: two old, and the third wiped or old, so that no copy has the epoch. Take a second history, in which the power fails before that epoch is cut, and only the third disk is bad.
  The two disks, the third's hello and the gateways' records are the same in both, and the second must go on. So no rule for rallies can close it.
- **Tried in vain.** On paper: always waiting for a gateway before such an epoch commits. A new term commits all before it, so while the gateways are down no primary could start,
  and no command, drain or export could end. That would keep an operator from the data just when it is needed.
