# A service that was too large to load could not be given more memory
Area: Commands and control

- **Showed.** A store from before [a lower limit](lowered-memory-limit.md) that the first release had set got each replica killed as it loaded. `update --memory` was refused, since no two copies answered.
- **Found by** review of that fix.
- **Cause.** A replica that has not loaded looks like an empty one, whose node may not know the latest intent.
- **Fix.** A node reports that its replica was killed for want of memory, until one has loaded. That counts as a copy, and `status` names the cause and the command.
- **Test.** `life::updates::a_service_that_is_too_large_to_load_says_so_and_takes_a_higher_limit`.
- **Cost.** A field in reports. Such a service holds until the operator acts.
- **Weighed.** To give a replica more after each such death would let one that has been taken over grow without bound.
