# Distant backups could not depose a primary that was suspected, and still talked
Area: Replication

- **Showed.** With 40 ms between the backups, a busy primary that both suspected, as for loss or want of cores, stayed.
- **Found by** `a_suspected_primary_that_keeps_talking_*` in `replica`, after a lead from an independent reading by a model.
- **Cause.** Two, each enough by itself. Every message from the primary ended a backup's campaign. And every entry made the log in a pre-vote stale before it arrived.
- **Fix.** A suspected primary's messages end no campaign. After three tries, a voter that is still being fed grants a pre-vote to any log of that term. The new term stops the feeding, and real votes are judged as ever.
- **Test.** The one that found it.
- **Cost.** Such an election may take two terms.
