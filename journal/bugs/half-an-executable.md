# Half an executable passed the rehearsal
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** `update --copy` took half of `redis-server`. The running program was ended, and the new one "could not start: Bad address".
- **Cause.** The rehearsal read only headers.
- **Fix.** Every loaded segment must lie within its file: the program's, its interpreter's and its linker's (`kernel/src/fs/update/executable.rs`). The linker must be an ELF file of the program's width, and a 32-bit program needs `ia32`.
  Since a script may start anything, no whole ELF file may give way to one that is cut off.
- **Test.** `life::own_files::an_update_is_refused_if_its_executable_*`.
- **Cost.** The rehearsal reads the first bytes of each replaced file. A script or a jar that is cut off still shows only when it runs.
