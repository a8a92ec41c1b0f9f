# A `cp` of very many files holds up clients
Area: Commands and control

- **Showed.** While 300,000 small files were copied into a serving Redis, its clients waited 4.4 to 7.1 s, on crowded cores.
- **Found by** an independent check of the operator's tools.
- **Cause.** A copy is made whole or not at all, so it is one step of the kernel and one epoch. A profile showed no single cause: the kernel, the supervisor and the backups each take a few microseconds for each file.
- **Open.** `open_bugs::a_copy_of_very_many_files_*` is expected to fail.
- **Not built.** The files could be put in a hidden folder over many epochs, and moved into place in one. A copy into folders that exist would still touch each name in that last step, and a failover would have to clear what is left.
- **Later.** In one of two runs, a `cp` of only 20,000 files held a client for 4.7 s, where the other took 0.4 s. The disk was shared with other clusters. The cause is not shown.
