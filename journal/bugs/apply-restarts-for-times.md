# `apply` restarted services whose files only had new times
Area: Commands and control

- **Showed.** After `touch` of a copied file, or a fresh checkout, `apply` of the same lines restarted every program. Memory and connections were lost, and no file changed.
- **Cause.** A spec names its list of files by hash, and the list has each file's time. Another hash meant another program.
- **Fix.** `apply` and `update` fetch the service's list, and keep it if the new one differs only in times. If it can't be fetched they fail, and restart nothing. Times stay in the list, since programs see them.
- **Test.** `life::unasked::files_with_only_new_times_restart_nothing`
- **Cost.** One download for each pair of old and new spec. Not measured. `apply` of a changed line for a service none of whose nodes answers now fails before it updates any other.
- **Tried against it.** Services that a build of protocol 1 had made, after the upgrade: `apply` of their lines, also with new times, changed nothing, and `update` left written and copied files alone. That build's exports were imported, as were exports after `update`, `--undo`, `cp`, a stop and a failed start.
