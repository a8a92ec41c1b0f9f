# A command that waited through a recovery said that its service had been removed
Area: Commands and control

- **Showed.** `update` failed with "was removed meanwhile, and another service has its name", though the successor went on to make the change.
- **Found by** an independent check of the core, by a model.
- **Cause.** It compared ids, and a recovery gives a new one.
- **Fix.** It goes on waiting for the successor, and sends that its files. After a restore, which keeps no orders, it fails and says why.
- **Test.** `life::overlapping::a_command_that_waits_goes_on_through_a_recovery`.
- **Cost.** None.
