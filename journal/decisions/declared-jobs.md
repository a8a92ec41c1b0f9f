# A job says that it is one
Area: Operating and security

**In short.** Any other exit fails a canary, and a lost verdict is made anew.

**Problem.** A rollout had to know whether an exit with 0 is success, and guessed that from ports: a program that had one, or had lost one, was a server.
Each patch left a case. A canary that had crashed before it listened passed a release that only prints its usage, and sound servers then got it
([the bug](../bugs/crashed-canary-passes.md)). A job that had listened and finished stopped the other rollouts of its file ([the bug](../bugs/finished-job-stops-a-rollout.md)).

**Options.**

| | |
|---|---|
| Remember more about ports | A server that has never got as far as to listen looks exactly like a job. |
| Let every exit fail | No job could be updated by a rollout. |
| **`--job`** | Chosen. To forget it fails a canary, with a message that names the option, and harms no other service. |

**Gone:** `Cluster::is_server`, `Details::has_udp_port` and `lacks_a_port`, the record of a lost UDP port, and one call to a replica for each update. No time constant changed.
`Probation::was_server` is still written, since release 0.3 refuses a record without it.

**A lost verdict.** After `reclaim`, a canary that had failed and looked well again counted as passed once it had run for 70 s. Now it is watched for `--healthy-for` before
any risky change, and if it is to change itself, it goes before the services that were never updated. One that stays healthy for that long passes, like any canary.
An independent check of rollouts, by a model, found that a new label in the same file hid such a canary, even one that had ended: it was neither unchanged nor watched. It now counts as unchanged.

**Mixed releases.** A spec is named by its digest, and a node of 0.3 drops fields that it doesn't know. So `--job` is refused while any node is of 0.3.

**Selectors.** `stop -l region=$UNSET` stopped every service without that label. `KEY=` is now refused in every command, and `'!KEY'`, as in kubectl, asks for those.

**A wrong guess.** The first reproducer let its canary crash at once. `apply` removes such a service, so the next line was the canary, and rightly got the release, before the fix and after.
With a crash after 5 s, 2 of 2 sound servers got the release before, and none does now.

**Tests.** `life::canaries::a_server_that_had_crashed_*`, `a_job_that_has_listened_*`, `a_service_that_has_lost_its_verdict_*`, and `life::rollouts::a_bad_change_*`.
