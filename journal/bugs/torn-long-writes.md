# A write of over 256 kB could be torn
Area: The kernel and memory

- **Showed.** `ftruncate` in the middle of an append left the record's tail in the file. `lseek` sent the rest elsewhere, and after `SIGSTOP` another's append landed inside.
  A write that reached `RLIMIT_FSIZE` just between two turns raised `SIGXFSZ`, and did not say how far it had got.
- **Cause.** Such a write is done in turns, and only `read` and `write` respected its claim. They ignored that of a stopped process.
- **Fix.** Truncation in all three forms, `fallocate`, `lseek`, seals and a change of `O_APPEND` wait for the claim too. A thread that has one finishes its call although its process
  is stopped, and the parent hears of the stop only then (`kernel/src/fs/claims.rs`).
- **Test.** `syscalls::long_calls::a_large_append_is_not_torn_by_truncation`, `a_process_stops_only_after_its_large_write`, and the four beside them.
- **Cost.** Those calls, and a stop, wait for one write, as on Linux.
