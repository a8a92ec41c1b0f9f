# What the tests of power cuts and disks found
Area: Disks and files

- **Problem.** The tests of power cuts and bad disks passed at once, which proves little.
- **Choice.** Put in bugs by hand to see them fail, and read the code beside them.
- **Result.** They catch all three bugs, one only after the faulty disk was made harsher. Reading found more, which are mended.

The tests are `power.rs` and `disks.rs` in `crates/understudy/tests/cluster`. They passed at their first run, so we
checked that they can fail, with a bug put in by hand for each:

| bug | what the test saw |
|---|---|
| the log syncs only every eighth batch | 20 power cuts: wrong answers, resets, and a service that held |
| base files are never made durable | the same test: replicas found 6 base files damaged, and the service held |
| a program's `fsync` doesn't wait for disks | after `recover`, 4 of 52 confirmed records were missing |

The second could not have been caught before: the faulty disk left base files alone. Now a node on it empties every
base file that was never made durable when it starts.

These were found by reading, while the tests were written:

**One call could make an epoch of any size.** A frame over 1 GiB stops the primary, and its successor would make the
same call. Long transfers did pause after every 4 MiB, but a sandbox that was paused for its backups' sake went on
resuming them. And the first write to a base file copied all of it at once. Now a paused sandbox resumes no call, and a
large base file is copied in steps when it is opened for writing. `epoch_size.rs` saw epochs of 101 MB without these
changes, and allows 24 MiB; a `read` of 1,300 MiB on a cluster ended in its first term. A writable private mapping is
still copied at once, so one of more than 256 MiB of a file now fails with `ENOMEM`.

**`status` didn't say that a disk was full,** only that a process had ended. A replica now tells its daemon why it ends.
Test: `in_disk_mode_a_full_or_failing_disk_takes_its_replica_out_until_it_is_mended`.

**An assignment that was damaged beneath a running daemon** would have kept its replica from ever starting again. The
daemon now writes it anew. Only damage found at a node's start has a test.

**A batch larger than a new segment started another at each retry.** On a failing disk it could land whole in two of them,
and the next start took the log for damaged. An empty segment now grows to fit its batch.
Test: `a_batch_larger_than_a_segment_is_tried_again_in_the_same_place`.

Two tests were themselves wrong, and failed on an overloaded machine. One gave `run` two seconds before its program
exited; the program now waits for a client. The other took `status` failing, while etcd and the control daemons were
still coming back, for an error; it now waits for an answer, and asserts the same of it.

One stall over 3 s is still open: see `separate-machines.md`.
