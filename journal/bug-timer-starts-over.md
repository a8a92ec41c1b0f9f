# A timer that was set just after the last epoch started over at a move

- **Showed.** A quiet server answered after `sleep(20)`. With a crash or a drain at 15 s, 6 of the 7 services that moved answered 14 to 23 s late. After power cuts, 8 of 18 with `sleep(100)` were 87 s late or more.
- **Found by** an independent check of clients' connections, by a model.
- **Cause, inferred.** The epoch with the request's ACK can be cut before the program has reached `sleep`. It then sends nothing and changes little, so no epoch follows, and the next primary resumes before the `sleep`.
- **Open.** No fix has been tried, and no test shows it. The scrub's next epoch saves the timer, within five minutes.
- **To try.** After an epoch that was cut while the program was awake, cut once more when it has gone to sleep, and cut before a handover. That further epoch must not call for another, or `idle-is-silent` breaks.
