# An undo let a repeated `apply` past its failed canary
Area: Commands and control

- **Showed.** A canary failed, and was left running. The operator raised `--memory` in the file. That failed too, and the memory was taken back. The same `apply` once more took the bad change to the next service.
- **Found by** an independent check of updates, by a model.
- **Cause.** A record has one verdict. After the undo it was of other options than the service had, and more memory is no risky change, so nothing watched the canary.
- **Fix.** A rollout's undo to options that had not passed brings their verdict back. And an update to the very options that last failed is always watched, first and alone.
  That second rule would not do by itself: a third amount of memory would get past it.
- **Test.** `life::canaries::an_undo_to_options_that_had_failed_*`.
- **Left.** `update --undo` brings back no verdict, so only the second rule holds after it.
