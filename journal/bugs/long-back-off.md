# After failures on every machine, clients wait for the next try
Area: Replication

- **Showed.** For 18 s a program's host process was killed wherever it started. The service held, said why and kept everything. After the last kill, its clients waited 14.8 s more.
- **Found by** a check of the promises.
- **Cause.** Each replica [doubles its wait](../decisions/keeping-the-vote.md#back-off) after each failure, up to 32 s (`replica/src/backoff.rs`). Only a try can show that the cause is gone.
- **Open.** That wait. It passes 3 s only after a fifth failure in a row on every machine.
- **Test.** `a_service_goes_on_soon_after_its_program_*`, in `replica`, is expected to fail. It waits 12 s after 20 s of failures.
- **Tried in vain.** Waiting 2 s at most passes that test. But the simulator then finds that "failovers that brought no progress did not back off", which is the promise `back-off`:
  a fatal input would have three machines restore the program every 2 s, for good.
- **Weighed.** A short wait only after a kill from outside. That is also how a machine that lacks memory ends a sandbox, and there each try harms its neighbours.
- **Weighed.** The replicas could take turns, so that one tries every 2 s and each every 6. That would pass the simulator's count, but the tries would no longer get rarer, and there would be five times as many.
  No schedule keeps both promises: `stall` needs a try in every 3 s, since the cause may end just after one.
