# `logs -f` exited with 0 when its service was recovered
Area: Commands and control

- **Showed.** It had 18 lines of 79, and the program went on.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** It took the new id for a removal.
- **Fix.** It fails, and says why. It can't go on at its offset, since the log may have gone back.
- **Test.** `life::following::a_follower_does_not_take_*`.
- **Cost.** None.
