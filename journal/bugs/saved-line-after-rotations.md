# A saved fleet file was refused after two rotations of a secret
Area: Commands and control

- **Showed.** A line with `--files ID` no longer matched its service, and `apply` refused the whole file.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The id covered the secrets' files too, and only the last two specs are kept.
- **Fix.** The id leaves them out. The earlier form is still taken, and is printed if no node gives the list of files.
- **Test.** `life::reloads::a_secret_follows_*`.
- **Cost.** `apply` fetches that list for such a line, as it did for its secrets already.
