# A drain breaks off a copy out of a service

- **Showed.** `cp` and `dump` of 60 MB over a slow link failed with "broke off: try again" when the sending node was drained. Nothing was lost.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The node deletes a replica that has left, though it is still sending. [Only `export` starts again](bug-drain-ends-an-export.md).
- **Open.** No fix has been tried. A `cp` into a pipe can't start again, so the replica would have to stay for its readers.
- **Test.** `life::exports::a_copy_out_outlasts_*` is expected to fail.
