# With two of five machines lost, the history had gaps
Area: Commands and control

- **Showed.** Points came up to 11 s apart, each dated 1.5 or 3 s after its commit.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The archive connected to backups one after another. A sound one was a moment behind, and each dead one then took 1.5 s of the 2 s.
- **Fix.** It connects to all at once, and asks those that have answered.
- **Test.** `life::rewinds::a_point_waits_for_none_*`.
- **Cost.** A connection to each backup for each point, where there was often one.
