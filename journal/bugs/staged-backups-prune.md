# `backup --keep` deleted the last good backup after `stop --staged`
Area: Commands and control

- **Showed.** Each round saved a sandbox that ran nothing, and those pushed out the only backup with the program's memory.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The placeholder counted as a running program.
- **Fix.** A staged service's backup is noted as ended.
- **Test.** `life::restores::the_backups_of_a_staged_service_*`.
