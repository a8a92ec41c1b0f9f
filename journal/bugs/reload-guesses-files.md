# A reload replaced tables, code and files that were being written
Area: Commands and control

- **Showed.** With `--reload`, an update that brought a data file left the server writing to the deleted one, and 100 synced orders were gone after a restart. New tables came under a server that had read the old ones. A `server.py` that could not start passed four canaries, since none ran it.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Any file was reloaded unless `is_code` took it for an executable, a library or a jar. `--overwrite` freed a path as if the program had stopped.
- **Fix.** Only secrets and paths under the new `--reload-path` are reloaded ([the decision](../decisions/named-reloads.md)). The kernel refuses a change of any file that is open for writing, in the rehearsal and again as it makes it.
- **Tests.** `life::reloads::a_secret_and_a_copy_*` and `a_reload_takes_no_file_*`.
- **Cost.** A service with `--reload` must name its settings once. An `apply` after a `cp` of the same file takes that option too, or a restart.
