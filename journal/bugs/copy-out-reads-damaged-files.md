# `cp` and `export` had the daemon parse a replica's files
Area: Disks and files

- **Showed.** By the code, and then in a test. The threat model lets only `recover` have the daemon, which is root, read what a replica has set aside. A replica that said that it had no majority got the same from any `cp` out or `export`.
- **Cause.** To find the best copy they asked the question that `recover` asks, and threw away the part about those files. A node whose damaged copy went further than its sound one was so left out, too.
- **Fix.** They ask only about the copy that is in use.
- **Test.** `security::claims::only_recover_has_a_daemon_read_what_its_replica_has_set_aside`
- **Cost.** None.
