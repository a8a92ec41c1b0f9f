# A recovery replaced a majority that had only paused
Area: Replication

- **Showed.** Two nodes served clients, cut off from control. With one of them frozen for 3 s, or the gateways for 5, `recover --accept-loss` went on from the third, and a count went from 21 back to 1.
- **Found by** an independent check of the known limits, by a model.
- **Cause.** The gateways were asked for 2.6 s, once, and one that didn't answer counted as having heard nothing.
- **Fix.** If the nodes that are out of touch could be part of a majority, the controller keeps asking each gateway until the commit (`control/src/daemon/lookout.rs`). Any sign of life calls the recovery off. Each must have answered "none" for 30 s, counted by its own answers.
- **Weighed.** Counting from a gateway's last lease would save the wait after an old fault. But an idle service has no lease, and a gateway that has restarted knows of none.
- **Test.** `recoveries::a_recovery_is_called_off_*`.
- **Cost.** A recovery without most of its nodes takes at least 30 s. The copies are made meanwhile.
- **Left.** A majority that stands still for all that time can't be told from a dead one. That is the loss which the operator accepts.
- **Later.** An independent check of this fix, by a model, found that the search never ended at a far gateway. Each connection that the gateway closed counted as its absence. The test is in `lookout.rs`.
