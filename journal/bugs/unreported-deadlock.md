# A deadlock of record locks was never reported
Area: The kernel and memory

- **Showed.** Three processes held a read lock, two asked to write, and the third unlocked. Linux gives one `EDEADLK`. Both hung.
- **Found by** an independent check of system calls, by a model.
- **Cause.** The search follows one holder, as Linux's does. Linux searches again when that holder leaves, and we woke only a sleeper whose lock was free.
- **Fix.** Each release wakes the file's sleepers that are now in a deadlock (`kernel/src/fs/locks.rs`), and so does a takeover, for older images.
- **Test.** `syscalls::lock_heirs::a_deadlock_is_found_*`.
- **Cost.** A release looks at every sleeper for a record lock once.
- **Rejected.** Asking as each sleeper of a herd is picked, which costs the square of their number.
