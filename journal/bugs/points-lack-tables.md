# For up to an hour, points lacked the tables beside a program's log
Area: Commands and control

- **Showed.** A takeover onto machines without that folder lost a table that the program had yet to open. An export had it.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** The files that a program has made its own were listed only with a digest.
- **Fix.** A backup works the list out for each point, and sends it if it has changed. If it can't read one of them, the point goes on and `status` says what it lacks. That failure was silent.
- **Test.** `sites::points::a_copy_has_the_tables_*`.
- **Cost.** Each point of a service without an image loads the kernel's records on the backup, at low priority.
