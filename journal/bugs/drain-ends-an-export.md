# A drain ended an export
Area: Commands and control

- **Showed.** With no fault, `export` failed with "damaged or cut off" when the node that was sending it was drained. It wrote no file.
- **Found by** an independent check of the operator's tools.
- **Cause.** The node deletes a replica that has left, and the command asked only once.
- **Fix.** An export that breaks off starts again, twice at most.
- **Test.** `life::exports::an_export_outlasts_the_drain_*`.
- **Cost.** One that can't succeed takes up to three times as long to fail.
