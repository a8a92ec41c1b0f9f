# After an old release had finished a stop, a crash was never restarted
Area: Commands and control

- **Showed.** A new primary began a `restart` and died, and a node of the release before finished it. Much later the first process was killed. A helper that ignored `SIGTERM` lived on, so the service seemed to run.
- **Found by** an independent check of upgrades.
- **Cause.** The old kernel left [record 125](server-behind-a-script.md) in the image. The new one took it for a stop under way, and waited for a `SIGKILL` that nobody owed.
- **Fix.** A primary that starts with no stop owed has its kernel forget any (`resume_stop`).
- **Test.** In `kernel`, `once_a_stop_is_forgotten_*`. The whole case needs two releases, and was run by hand.
- **Cost.** One letter to the kernel at each promotion. If the old primary's scrub finds the record first, it still reports a repair.
