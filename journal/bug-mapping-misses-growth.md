# A private mapping showed zeros where its file had grown

- **Showed.** A writable private mapping that was longer than its file had zeros for bytes that were appended later, and kept its pages through a truncation. Six smaller differences came with it:
  `madvise` discarded locked pages, and `MADV_POPULATE_*` never failed. `MADV_DOFORK` ended `MADV_WIPEONFORK`. `mprotect` across a gap changed nothing. `shmdt` needed a segment's first page. A second thread lost its pending signals in `execve`.
- **Found by** an independent check of files and memory, by a model. No stock server is known to meet them.
- **Cause.** Such a mapping is copied once, as far as the file then reaches. Locks were not kept at all.
- **Fix.** An append goes into each copy's page too, unless the program has changed that page, and a truncation clears them (`memory/copies.rs`). Locks are kept beside the ranges of `MADV_DONTDUMP` (`memory/marks.rs`).
- **Open.** An independent check of this fix, by a model, found its price: each process gets its own copy of what is appended, so sixteen idle workers turned 15 MB into `ENOSPC` under `--memory 256M`. That is kept, as the lesser harm beside wrong bytes.
  The fix left to try is to copy such a page when it is first touched. Test: `open_bugs::an_append_costs_no_memory_*`, marked.
- **Left as it is.** A copy doesn't show a later write *within* the file. mmap(2) leaves that unspecified. Passing such a write on to pages that still equal the file's would break a program that stores the same bytes to take a snapshot, which is specified.
- **Tests.** Five cases of `tests/syscalls/memory.c`, from `pages_that_were_kept_from_children_*` on; `a_segment_is_detached_though_*`; `a_second_threads_own_signal_*`.
