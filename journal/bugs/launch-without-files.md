# A new service's backups were elected before they had its files
Area: Disks and files

- **Showed.** On a host that was short of CPU, two replicas failed with "can't read the list of files". The same round had a stall of 3.06 s. Its record was lost, so that is unexplained.
- **Found by** `campaign::random_faults_break_no_promise_with_the_durabilities_swapped::full_size`, once.
- **Cause.** Only the founder is sent the program's files. The others fetch them when the first epoch names them, but they vote before that.
  If they lost their trust in the founder in between, one of them was elected, and had nothing to launch.
- **Fix.** A replica with no epoch stands only if it has every file of the program (`replica-process/src/service/founding.rs`).
- **Test.** `base_files::only_a_replica_that_has_the_programs_files_*`. A failed campaign test now leaves its record with the other tests' logs.
- **Cost.** One more look at each of the program's files, before its first epoch.
- **Not taken.** Counting those files as lost. Such a replica acknowledges nothing, not even the entries that come before the first epoch.
