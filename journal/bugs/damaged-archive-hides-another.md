# A damaged archive hid a sound second one
Area: Commands and control

- **Showed.** `restore` was refused again and again, though the other archive had the whole history.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** Only the latest offer was kept.
- **Fix.** After any failure the command takes the next archive's point, if that is of the same service and at most 10 s older. An older one would lose more than was asked for.
- **Test.** `life::rewinds::either_of_two_archives_*`.
