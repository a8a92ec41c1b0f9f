# A gateway that missed a rally of two old disks accepts a history that has outgrown its record

- **Shows.** In the simulator. Two disks are rolled back while the third lags, and the one gateway that knows better is cut off, so they go on. Their log grows past that gateway's record, and the primary changes.
  When the gateway returns, it lets the second history out, and the service never says that answers were lost.
- **Cause.** A primary announces only the entry that its own term follows. That is then later than the record, in term and in index, as an honest one would be.
- **Open.** [Comparing indexes](bug-gaps-in-the-witness.md) catches a log that is still the shorter. The answers are lost at the rally in either case: what is missing here is the hold that tells of it.
- **Test.** `open_bugs::a_gateway_that_missed_a_rally_refuses_a_history_that_has_outgrown_its_record`, in `simulator`, is expected to fail.
- **Not built.** Each image could keep where every earlier term ended, so that a primary can compare any record with its own history. That changes what is stored.
