# `logs -f` ended in silence when nobody answered
Area: Commands and control

- **Showed.** With the control daemons down and the service's nodes silent for 3 s, it ended with status 0, and the rest of the log was never shown.
- **Found by** the check of the promises, under random faults.
- **Cause.** A service that could not be found was taken for removed.
- **Fix.** Only the control plane's word means that. Otherwise it says that it waits, and goes on.
- **Test.** `life::out_of_touch::a_follower_of_the_log_outlasts_the_silence_of_all_who_know_the_service`.
- **Cost.** A follower outlives a cluster that is gone for good.
