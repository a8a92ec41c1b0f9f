# `--cpus` slowed the loading and copying of an image
Area: Replication

- **Showed.** A nearly idle Redis of 250 MB had `--cpus 0.1`, and two of its machines rebooted. It answered 6 to 13 s after their return, against 1.3 s with no limit. A lost copy of 470 MB took 50 s to rebuild.
- **Found by** an independent check of the core, by a model.
- **Cause.** The whole replica is in the service's control group, also while it runs no program.
- **Fix.** The daemon lifts the limit while a replica loads, for 5 s after each report that it has no primary, and while it copies as a backup (`node/src/daemon/cpu_leave.rs`). A primary always has it.
- **Test.** `limits::a_cpu_limit_does_not_slow_*`. With 200 MB and `--cpus 0.05`, the program ran again after 0.9 s on idle cores, where it took 12 s. The Redis above waits 1.3 s.
  Beside two compilers and a simulator on its four cores, one run took 4.3 s. The test has 120 MB.
- **Cost.** The daemon has only the replica's word for that. So the time is rationed: two minutes, and then a second in each minute. A hostile replica can use every core for that long.
  A program that has just been promoted runs without the limit until the daemon has read that report.
- **Left.** A primary that is itself a copy's source sends it within the limit.
- **Weighed.** A group for the sandbox alone. A hostile replica would then have no limit at all, and a program could have its primary do unbounded work for it.
