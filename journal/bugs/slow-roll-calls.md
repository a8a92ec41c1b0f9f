# A reboot held a service for a gateway that had died 3 s before
Area: Replication

- **Showed.** Beside a dead machine, a gateway died, and a few seconds later a second machine rebooted. Two of four services held until the dead ones returned. Release 0.3 needed only 2 s between the two.
- **Found by** an independent check of the promises, by a model.
- **Cause.** [The fix for a storm of questions](storm-of-questions.md) made every roll call slow down in a long repair, in a fleet of any size. So a dead witness was dropped after up to 3 or 6 s.
- **Fix.** A gateway says in its answer whether it welcomes the next call soon. Each of its threads does so 100 times a second at most, and never while it is choked. A primary keeps its first pace while all that answer say so.
  The word takes an unused value of a field that 0.4 doesn't read in such an answer, so mixed releases go on at the slow pace.
- **Weighed.** Slowing down only once answers come late would let the calls themselves cause the jam. The nodes could watch the gateways for their replicas, but in a large fleet a node has too few services under repair for that to save anything.
- **Tests.** `gateways_that_welcome_calls_*` in `replica`, and `a_witness_welcomes_*` in `gateway`.
- **Cost.** Up to 100 more calls a second for each thread of a gateway, while services lack a copy.
- **Left.** With more than about 40 such services at a gateway's thread, the slow pace returns.
