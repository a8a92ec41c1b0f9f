# A timer that was set just after the last epoch started over at a move

- **Showed.** A quiet server answered after `sleep(20)`. With a crash or a drain at 15 s, 6 of the 7 services that moved answered 14 to 23 s late. After power cuts, 8 of 18 with `sleep(100)` were 87 s late or more.
- **Found by** an independent check of clients' connections, by a model.
- **Cause.** The epoch with the request's ACK can be cut before the program has reached `sleep`. It then sends nothing and changes little, so no epoch follows, and the next primary resumes before the `sleep`.
