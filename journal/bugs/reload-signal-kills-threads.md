# A reload killed Redis, which has a thread that blocks all signals
Area: Commands and control

- **Showed.** `secret set` sent `SIGUSR1` to a Redis that has no handler for it, and so did the undo. Node.js died of `SIGHUP` in the same way.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The guard asked whether any thread blocks the signal. Linux, and our kernel, then give it to another.
- **Fix.** Every thread must block it or wait for it. A process whose threads all block everything, as a shell does around `vfork`, must be waiting for it or have a `signalfd`. A stop's choice of whom to tell had the same mistake, and shares the fix.
  The rehearsal now asks too, so no other service has changed by then.
- **Test.** `life::reloads::a_reload_takes_no_file_*`.
- **Cost.** A program that blocks everything, and only polls for signals, can't have `--reload`.
