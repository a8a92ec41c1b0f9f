# A private mapping showed zeros where its file had grown
Area: The kernel and memory

- **Showed.** A writable private mapping that was longer than its file had zeros for bytes that were appended later, and kept its pages through a truncation. Six smaller differences came with it:
  `madvise` discarded locked pages, and `MADV_POPULATE_*` never failed. `MADV_DOFORK` ended `MADV_WIPEONFORK`. `mprotect` across a gap changed nothing. `shmdt` needed a segment's first page. A second thread lost its pending signals in `execve`.
- **Found by** an independent check of files and memory, by a model. No stock server is known to meet them.
- **Cause.** Such a mapping is copied once, as far as the file then reaches. Locks were not kept at all.
- **Fix.** The pages from the file's end on are marked as uncopied, at the copy and at a truncation (`memory/copies.rs`). The host maps the file itself there, for reading. A page is copied at its first write, by the program or by a call.
  Those marks and locks are kept beside the ranges of `MADV_DONTDUMP` (`memory/marks.rs`).
- **Tried first.** Each append went into every copy too, unless its page differed from the file's. An independent check of that, by a model, found its price: sixteen idle workers turned 15 MB into `ENOSPC` under `--memory 256M`, and with 200 a write of 4 MB took 9 s.
  An append also overwrote a zero that the program had stored, and `madvise` of no bytes failed inside a lock.
- **Weighed.** A copy at the first *touch* would hide later appends from a program that has only read the last page. A writable area that stayed `Sharing::Private` would let a replica of e60a440 write through to the file.
- **Cost.** Such a first store takes about 140 µs, where it took 10: stores to every other page of 128 MB take 2.4 s. So after a run of copied pages up to 256 KiB are copied at once, and filling 128 MB in order takes 0.7 s: 4 s without that, and 0.3 s before.
  State version 2 keeps no marks, so until a service from e60a440 is upgraded, a failover leaves its unwritten pages as that release has them: without what was appended.
- **Left as it is.** A copy doesn't show a later write *within* the file. mmap(2) leaves that unspecified. Passing such a write on to pages that still equal the file's would break a program that stores the same bytes to take a snapshot, which is specified.
- **Tests.** `files::an_append_costs_no_memory_*`; ten cases of `tests/syscalls/memory.c`, from `pages_that_were_kept_from_children_*` on; `a_segment_is_detached_though_*`; `a_second_threads_own_signal_*`.
  `open_bugs::a_mapping_shows_an_append_*` shows what state version 2 lacks.
- **Later.** The same checks found [more corners](corners-of-memory.md).
- **Closed.** What state version 2 lacks is [unspecified, and loses no store](lost-store-to-a-mapping.md).
