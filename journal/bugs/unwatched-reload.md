# A wrong secret ended a whole unhealthy fleet, and the command succeeded
Area: Commands and control

- **Showed.** Six servers that failed their check all got a wrong key at once, and ended. `update` reported a reload that had ended its program as a success, and `--undo` left it dead. With `--restart always`, a rollout's undo was refused, since the new process had no handler yet.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A reload was watched only if its service was well, and what is not watched fills no batch. `change` returned at once unless it had started a program. An undo of a reload was always a reload.
- **Fix.** Every reload and every lower limit is batched. Services that were unwell come last, with their own canaries, and only an exit or a restart fails them. A reload has a start's probation. The undo of one over which the program has ended is a restart.
  A program that was about to restart anyway is forgiven that one, or the key that mends a crash loop would be taken back.
  At first an end under `--restart` showed only in the count of restarts, which rises after their delay: the test missed it in 5 of 9 runs on crowded cores. The command now asks the primary last.
- **Tests.** `life::reloads::a_wrong_secret_*` and `a_reload_that_ends_*`.
- **Cost.** A reload takes half a second longer. An unhealthy fleet gets a key in batches too, unless `--canary 0 --healthy-for 0` is given.
- **Open.** The undo of a reload that ended its program starts that anew. Under `--restart always` it may have come back meanwhile: an independent check, by a model, saw a life of 17 answers ended so. The undo now spares one that is known to have answered, but that script still fails.
