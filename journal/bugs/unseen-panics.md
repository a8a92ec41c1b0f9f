# No cluster test saw a daemon panic, and none ran what is shipped
Area: Testing

- **Showed.** By reading: a test build unwinds, so a panic in one task leaves its daemon running, where a release build dies.
- **Cause.** The harness searched the logs only for differences between copies, and `make test` made no release build.
- **Fix.** A panic in any log fails the test, also in the clusters of benchmarks, and so does an abort for want of memory or stack. `make test` builds the release, and takes it through a crash, a drain and a power cut.
- **Test.** `local_cluster::a_panic_in_any_log_fails_the_test`, and `shipped::the_release_build_survives_a_crash_a_drain_and_a_power_cut`.
- **Cost.** A release build in each `make test`.
- **Tried against it.** A panic was planted in a thread of a node, a gateway and a replica, and in the kernel, and each failed a test that nothing else would have. `bench machine` read no logs, and now does.
