# A log that could not be written ended the daemon
Area: Security

- **Showed.** A daemon whose standard error was on a full disk aborted at its next line. A replica could bring that about by shutting down the
  journal's socket, and could write lines that looked like the audit log's.
- **Cause.** A failed write was reported with `eprintln!`, which panics. Replicas inherited the daemon's own descriptor.
- **Fix.** A failed write is dropped. Each replica writes to a pipe, whose lines the daemon passes on, printable, under the replica's name, and at a
  bounded rate.
- **Test.** `a_log_that_takes_no_line_ends_no_process`, `a_replica_writes_no_line_in_the_daemons_name`, `a_flood_of_lines_is_counted_and_not_kept`.
- **Cost.** A thread and a pipe for each replica. Its lines end with `replica=NAME`. Beyond 2,000 at once and 20 a second they are counted and
  dropped, unless `UNDERSTUDY_LOG` asks for detail.
