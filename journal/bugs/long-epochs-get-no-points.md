# With `--epoch 3s` a service got next to no points
Area: Commands and control

- **Showed.** `status` said that a connection was lost.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A point waits 2 s for each of three commits, and a fixed epoch was never cut early.
- **Fix.** A commit that an archive or an operator asks for ends the epoch at once. With more patience alone, a copy would be up to 18 s old.
- **Test.** `life::rewinds::a_service_whose_epochs_are_longer_*`.
- **Cost.** Up to three short epochs for each point.
