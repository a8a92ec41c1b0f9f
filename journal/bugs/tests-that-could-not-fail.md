# On under four cores, twenty fault tests passed whatever happened
Area: Testing

- **Showed.** With `UNDERSTUDY_SABOTAGE=SkipDirtyPage` on two cores, a load lost every connection, and its test said `ok`.
- **Cause.** A wrapper caught the test's panic, and let it through only if its text spoke of a wrong answer. A test whose clients were all reset gave up waiting first, and never got so far as to say that.
- **Fix.** The wrapper is gone. Such a test is listed as ignored on a small machine, and fails at once if it is run there. A twin checks the same at a load that fits (`sizes.rs`).
- **Test.** `lagging::a_connection_between_the_backups_that_carries_nothing_delays_no_failover::small`, run by hand on two cores with `SkipDirtyPage` and with `SkipRecord`, fails with each.
- **Cost.** The twins also run on large machines, so that they can't rot.
