# Four gaps in what gateways and copies make of an old disk
Area: Replication

- **Showed.** Each was found by reading, and then played.
  1. A gateway that was forgotten while it was only cut off vouched for an old disk that knew nothing of its successor, and the answers that the successor had let out were lost.
  2. A gateway that had missed a rally of two old disks refused its primary, but let that primary's successor answer.
  3. If all three voters stored a command's result in the same instant, an idle service never told a gateway, so two old disks could forget it without the third.
  4. A copy that such a rally had done without could be sent an increment on top of epochs that the others never had, if the old disk had forgotten a term.
- **Cause.** Only the gateways in the best log had to vouch. A gateway compared terms first, and a successor's is later. Only an entry that waited was recorded. The skip of 1,024 terms was looked for exactly.
- **Fix.** Every gateway that the node lists must vouch too. A gateway also compares indexes, unless it has backed a rally. Gateways are told of each entry that needs a witness. Half of the skip is enough for a whole copy.
- **Test.** `scripts::a_gateway_that_was_forgotten_while_*`, `scripts::a_gateway_that_missed_the_rally_refuses_its_primarys_successor_too`, `restart_tests::gateways_are_told_*`, `restart_tests::a_copy_that_a_rally_did_without_*`.
- **Cost.** A gateway that is added while a majority waits for the gateways' word makes it wait for `--trust-disks`. An epoch with a log line always sends a message to each gateway, as most did before.
- **Later.** What was left of the first three has its own fixes: [a forgotten gateway](forgotten-gateway-vouches.md), [an outgrown record](outgrown-record.md), and [a result with no witness](result-without-a-witness.md).
