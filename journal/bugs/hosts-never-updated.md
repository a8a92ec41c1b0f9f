# `update` never changed `/etc/hosts`
Area: Commands and control

- **Showed.** `update --copy hosts:/etc/hosts` restarted the program with the old file, and the log blamed the program for having changed it.
- **Found by** an independent check of the operator's tools.
- **Cause.** We add the service's own name to that file at the first start, and an update leaves alone whatever has been written.
- **Fix.** A file that is the base's with only that line is replaced, and the line is added again.
- **Test.** `life::unasked::an_update_replaces_the_list_of_hosts_unless_the_program_has_added_to_it`.
- **Cost.** None.
