# `--at 70s` gave a state of 25 s ago
Area: Commands and control

- **Showed.** The archive's clock was 45 s slow, which is within its tolerance.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** The duration was counted back on the operator's clock, and looked up on the archive's.
- **Fix.** The command asks each archive for its time, and counts back from that to its own start. Two archives' points are compared by their ages.
- **Test.** `life::rewinds::either_of_two_archives_*`.
- **Cost.** One more call. An archive of 0.4 takes only a time.
- **Left.** A folder of backups has no clock to ask.
