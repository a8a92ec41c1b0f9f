# `cp` out of a service without a majority gave old files, and succeeded
Area: Commands and control

- **Showed.** With two of its nodes away, `cp` read the copy that was left, which may lack confirmed writes. It warned, and exited with 0, so a script took the files for the latest.
- **Found by** a reading of the journal and the known issues, by a model.
- **Cause.** A warning stood in for a refusal.
- **Fix.** It waits for as long as a failover may take, and then fails before it has written anything. `--accept-loss` goes on, and so does `--trust`, which accepts an old copy already.
- **Test.** `life::unasked`.
- **Cost.** Salvage takes that option.
