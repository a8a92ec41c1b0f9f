# Failures found by reading
Area: Replication

- **Problem.** The simulator doesn't reach the kernel, the image or the disk.
- **Choice.** Read them for state that is missing from an epoch, and for a machine's faults that pass for the program's.
- **Result.** The entry lists what was found, and each fix.

A review of the parts that the simulator doesn't reach, for state that is missing from an epoch and for a machine's
faults that are taken for the program's.

**A mapping of a base file went stale, and then killed the supervisor.** A file that was mapped through a read-only descriptor kept
showing its blob after the first write had copied it to an object, so the program read old bytes. Once the file grew, a read past
the blob's end was taken for a damaged disk ("can't read the base file"), which every machine would have repeated. Such mappings
now move to the object with the file. Test: `a_mapping_of_a_base_file_shows_later_writes`.

**A full disk was shown to the program.** The first use of a system file copies it to the node's disk. When that failed, the
`open` or `execve` gave `EIO`, and the epoch committed: with a 5 MB disk, a shell said `python3: Input/output error`. It is now
a fault of the machine, so another takes over. The price: a system file that fits on no node's disk makes the service fail
over until one has room. Test: `a_failing_disk_is_never_shown_to_the_program`.

**A machine's fault at the first launch ended the service for good.** Every error of `Sandbox::start` was committed as "could not
start", even a kill from outside or a lost base file. Only the program's own is now.
Test: `only_the_programs_own_failure_to_start_is_recorded`.

**A program could end its supervisor with `munmap`, on every machine in turn.** Host mappings were counted only when one was made,
but a hole splits one in two. A program that made holes until Linux would say `ENOMEM` reached the host's limit first:
"the host refused to unmap memory". They are now counted at both. Test: `no_hoarding_of::holes_in_memory`.

**So could a call with a buffer in a file that was mapped from beyond 128 TiB.** The image refused the offset, which counted as the
machine's fault. It gives `EFAULT` now. Test: `a_call_faults_on_a_mapping_far_past_the_end_of_its_file`.

**`execve` of a large system file stopped the whole service** while it was copied, as `open` once did. It now waits in the same
way, also for a script's interpreter. `truncate` by path and the launch itself still copy on the spot.
Test: `executing_a_large_file_holds_up_nothing_else`.

**A program could make its supervisor panic with a pipe that was open for neither reading nor writing.** `open` allows that mode,
and through `/proc/self/fd` it reached a pipe. Such an end counted as no reader and no writer, so the pipe was freed beneath it, and
closing it looked the pipe up. It is refused with `EINVAL`, as on Linux. Test: `a_pipe_cannot_be_opened_for_neither_reading_nor_writing`.

**`memory = "4G"` in `machine.toml` meant 7% less than `--memory 4G`,** because one library read it in powers of 1,000 and our own
parser in powers of 1,024. One parser now reads both. Test: `a_setting_means_what_its_flag_does`.

**One `io_submit` could make an epoch of any size.** A large request paused, but many small ones did not: 96 reads of a
megabyte made an epoch of 101 MB, and a gigabyte's worth would have stopped each primary in turn. It now pauses between
requests too. Test: `epoch_size::many_requests_in_one_submission`.

## Tests that had become less strict

- TCP's lossy test against Linux went from a takeover every 300 ms to one every 20 ms. A takeover resends everything, so it could
  hide a loss that no timer repairs. The same transfer now also runs with no takeover.
- The simulator's half-copied bug is caught before any promotion, so nothing showed that the check at promotion can fail. It has
  its own test now.
- The test that stops host processes from outside would have passed if no signal had reached them. It now counts them.
- The test of calls to the outside allowed any number of repeated datagrams, and counted repeats as arrivals. It now counts distinct
  ones and allows a tenth as many repeats, since a primary does send again what a gateway is slow to confirm. That a takeover repeats
  none has a test of its own.

## Suspected first, and then mended

- **A failed look-up of a base file reached the program as `EIO`,** and so did a failure to open one for pinning. Any error of the
  machine's folders but "no such file" now stops the sandbox. Test: `a_failed_look_up_is_never_shown_to_the_program`, which takes
  away the supervisor's descriptors.
- **A hardware memory error reached the program as its own `SIGBUS`,** and its death would have been committed. It is now a fault
  of the machine. Test: `a_hardware_memory_error_is_not_the_programs_crash`, with a signal that a tracer forges: we poisoned no real page.
- **The protection-key register stayed with the carrier,** so threads saw each other's. It is now saved with the vector registers.
  Test: `each_thread_keeps_its_protection_key_register`.
- **A running program's file could be written.** That, and running a file that is open for writing, give `ETXTBSY`.
  Test: `a_file_is_not_written_and_run_at_once`.

One remains, as a rule for whoever changes the vDSO: a thread that is stopped inside it depends on that exact code, so a change needs
a new state version.

## A review of drafts and increments

Each of these was found by reading, and then shown by a test that failed.

- **An increment in the disk log could leave out an epoch, and recovery then built a wrong image without noticing.** A change is stamped
  with the index after the last epoch's. An increment's basis is an index of the log, and may be a term's opening or a change of
  members. The next epoch's stamps were then no later than the basis. It took a disk that had fallen behind the log at just such an
  entry, and then a restart. The simulator's images have no stamps, and the store's test made every entry an epoch. The image now goes
  back to the epoch before such a basis. Test: `an_increment_is_whole_whichever_entries_around_its_basis_are_no_epochs`.
- **A process that slept after passing the memory limit kept the memory.** Drafts of pages that it had read are charged at the cut, and
  it was killed only when it next ran. Meanwhile any other process that had a page charged would be killed too. The cut now kills at once,
  the greediest first, and only until the service is within its limit. Test: `no_hoarding_of::pages_that_were_only_read_before`.
- **When a host process was wrecked, sleepers that shared its memory went on without its drafts,** such as a parent in `vfork`. Every
  user of that memory is now killed. Test: `ending_the_host_process_of_a_sleeping_parent`.
- **A program could forge a hardware memory error in a signal frame,** and so fail its primary on one machine after another. The signal is
  now believed only if Linux has counted a corrupted page. Its test went with the old platform, and has no successor yet.
- **A list of the revoked that could not be read counted as empty,** and the next revocation replaced it. It now clears nobody, and a
  daemon doesn't start with one. Test: `a_list_of_the_revoked_that_cannot_be_read_clears_nobody_and_is_not_replaced`.

Once nodes and gateways were let in at the control daemons' door, only two calls that read were shown to be closed to them. Every call that
decides something now is too.

The tests of mutexes with a restore at every call once ran out of their two minutes, at a load average of 500. That is no livelock:
each restore follows a call, no thread spins on one, and six runs took 0.5-0.6 s each, with 480-570 lines of trace.

**The log's segments could grow beyond need.** `disk_use_starts_small_and_levels_off` failed in 44 runs of 400, 24 at a time. Removing
segments on another thread was the wrong guess: without that it failed in 29. A new segment's size followed the room in the live
ones, used or not, so one large segment led to a larger. It now follows what they hold, and the test failed in none of 800 runs.
