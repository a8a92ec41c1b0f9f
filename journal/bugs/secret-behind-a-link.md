# A secret stayed behind when a link moved
Area: Commands and control

- **Showed.** The secret was at `/app/current/key`. A release moved `current`, the program got that one's sample key, and each rotation succeeded without reaching it.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Only the resolved path was saved.
- **Fix.** The spec has the named path too, and each update resolves it. The rehearsal refuses a new version if the link has been moved from inside the service. A sample among the copies no longer lends the secret its mode.
- **Test.** `life::reloads::a_secret_follows_*`.
- **Cost.** A service of 0.4 has only the resolved path, until its `--secret` is given again.
