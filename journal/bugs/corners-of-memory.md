# Corners of locks, private mappings, inotify and `SIGIO` differed from Linux
Area: The kernel and memory

- **Found by** independent checks of [an earlier fix](mapping-misses-growth.md) and of signals, by models. No stock server is known to meet them.

| Showed | Cause | Fix |
|---|---|---|
| After a truncation and an append within one page, a writable private mapping kept the old bytes | That page had been copied when it was mapped | It shows the file again if it still equals the file's, and is not locked |
| `MAP_POPULATE`, `MADV_POPULATE_WRITE` and locks left a partial last page showing later appends | Nothing but a store copied it | They copy it, in turns. So do `mprotect` and `mremap` of locked pages, unless the lock is only on fault |
| Writable code in a file's last page read as a jump of ours | Until its first store it is mapped read-only, and so passed for fixed code | The area's own rights decide |
| A file's `read` or `write` gave `EFAULT`, or too low a count, for a buffer with a bad page | A piece failed as a whole | Files and devices try again page by page |
| `mlock` and `munlock` across a gap, and an `mprotect` that a file refuses, changed nothing | All was checked first | What comes before the failure is changed |
| Locks and `MADV_WIPEONFORK` beyond 1,024 ranges were forgotten | The surplus was dropped | They count against the memory limit, and fail with `ENOMEM` there |
| `MAP_LOCKED` locked nothing. `mlock2` took any flags, and `mlock` pages that can't be touched | Not looked at | As on Linux |
| `IN_DELETE_SELF` came early for the removed folders above an open file, and `..` failed there | Only a watched file kept its own folder | Whatever outlasts its last name keeps that name's folder |
| A unix socket got `SIGIO` for its own `shutdown` and its peer's `SHUT_RD`, and `si_band` lacked bits | Each wake-up was also a signal | A shutdown says what is signalled |

- **Cost.** One more kind of record in state version 3, and two more marks. A truncation within a page reads that page twice for each private mapping of it.
- **Tests.** In `tests/syscalls`: `memory.c` from `locks_change_up_to_a_gap` on, `file_events.c` from `removed_directories_last_*` on, and `room.c` from `only_a_shutdown_*` on. `patches::writable_code_*`.
  All failed before, except `a_last_page_that_was_stored_to_*`, which bounds the first fix.

## Open

- **Since mended: [no copy is given back any more](lost-store-to-a-mapping.md).** **A whole page that was populated, or given its own bytes again, follows its file after a truncation within it.** Linux keeps that page. This is the price of the first fix: such a page can't be told from one that was never written, which is the usual kind.
  To tell them apart, every page would have to fault at its first store, for about 140 µs. Test: `open_bugs::a_page_that_was_given_*`, in the sandbox's tests.
- **A pipe or socket refuses a buffer that has a bad page with `EFAULT`,** where Linux may first move some pages. How many depends on its own buffers. No byte is lost. Test: `open_bugs::a_pipe_takes_*`.
- **Left as it is.** Linux also sends a pipe's writer `SIGIO` when a read fails with `EAGAIN`. That announces nothing.

## After those fixes

An independent check, by a model, compared 4,500 random sequences of calls with Linux: 33 differed, where 2,269 had. In 21 of them `mremap` succeeded and Linux's failed.

- **A regression, mended.** After `MCL_FUTURE | MCL_ONFAULT`, `MAP_POPULATE` and `MAP_LOCKED` copied a file's last page, which then missed appends. Test: `locking_everything_copies_a_files_last_page`.
- **Open, with no test.** A page that was locked while read-only, or by an `mlock` that failed, misses the file's bytes after a cut or an append.
  An open `O_TMPFILE` doesn't keep its removed folder, so `IN_DELETE_SELF` comes early. A store to a read-only mapping past the file's end gives `SIGBUS`, and on Linux `SIGSEGV`.

The corners of `O_TMPFILE` and `SIGBUS` [are mended](events-signals-and-waits.md).
