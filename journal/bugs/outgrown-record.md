# A gateway that missed a rally of two old disks accepted a history that had outgrown its record
Area: Replication

- **Showed.** In the simulator. Two disks are rolled back while the third lags, and the one gateway that knows better is cut off, so they go on. Their log grows past that gateway's record, and the primary changes.
  When the gateway returned, it let the second history out, and the service never said that answers were lost. It did the same if the disks had forgotten the record's term, and used it again.
- **Cause.** A primary announced only the entry that its own term follows. That is then later than the record, in term and in index, as an honest one would be.
- **Fix.** Only a rally that gateways did not vouch for can leave a commit out. Each adds its *gap* to the membership: where its log ended, and its term. Primaries announce the gaps, and a gateway
  whose record lies in one lets nothing out. Replicas check each record in the same way, and hold. A rally that some gateway has not answered skips 64 terms.
- **Test.** `scripts::a_gateway_that_missed_a_rally_*`, in `simulator`.
- **Cost.** Up to 20 bytes for each of the last 32 such rallies, in each membership, mark, announcement and request to record. What the first release stored has none, and is read as before.
- **Left.** The answers are lost at the rally, where nothing that answers differs from an honest power cut: this brings the hold that tells of it. It needs a gateway that has missed fewer than 32 further rallies,
  and disks that forgot fewer than 64 terms.
