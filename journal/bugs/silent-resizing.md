# `update --replicas` waited in silence
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** The command printed nothing for as long as its new replicas lacked their copies.
- **Cause.** It gave a reason only when it gave up, after two minutes without progress.
- **Fix.** It says at once that it waits, and every 10 s what for, as `drain` does.
- **Test.** `five_replicas::a_change_of_the_number_says_*`.
- **Cost.** None.
