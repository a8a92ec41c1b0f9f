# Secrets reached the audit log, a temporary folder and cores
Area: Security

- **Showed.** `update` wrote a health check's command, with its password, to a node's audit log. Any user could read an image while it was pulled.
  Cores had pages that were marked `MADV_DONTDUMP`, and a process that had changed its user left one, which the new user owned.
- **Found by** an independent check of the guards, by a model.
- **Cause.** Each default was the open one. The log left out fields by name, and `health` was new. `tempfile` makes folders as the umask allows. The advice was accepted and ignored, and only `prctl` and `exec` made a process undumpable.
- **Fix.** The log has only listed fields (`https/audit.rs`). Temporary folders come from `files::temporary_folder`. The kernel keeps the marked ranges (`memory/marks.rs`), and a change of the effective or file-system id makes a process undumpable.
- **Tests.** `only_listed_fields_are_logged`, in `control`; `temporary_folders_come_only_from_*`, in `structure`; `cores::a_core_leaves_out_what_linux_leaves_out`, in the sandbox's tests.
- **Cost.** A new kind of record in state version 3. Ranges that a program marked under the last release are not known. A server that drops its privileges has no kept core unless it asks for one, as on Linux; `dump` still works while it lives.
- **Weighed and left.** A flag in each area would need no second table, but would change a released record.
