# A futex's waiter slept on after its owner had ended, or its file was first written
Area: The kernel and memory

- **Showed.** A waiter for an inheriting lock without a robust list never got it from a dead owner. A waiter in a read-only mapping of a copied file missed the wake-up of that file's first writer.
- **Found by** an independent check of system calls, by a model. Reading then showed that two readers of such a file did not share a futex either.
- **Cause.** Only the robust list told of an owner's end. A word in a file of the base was named by its address, and by its object once it had one.
- **Fix.** A thread that ends or calls `execve` looks at the words that others wait for (`kernel/src/task/heirs.rs`). It also wakes them if no unlock would, since it may itself have been woken to take the lock.
  A word in a base file is named by the inode, and its waiters move when the file gets an object. After a restore, those that have the old name make their call again.
- **Test.** `syscalls::lock_heirs::*`. Images with the old name were tried outside the tests, by exporting those cases in mid-call from the last release.
- **Cost.** One read for each such waiter when a thread ends. No new record.
- **Tried in vain.** Telling only the waiters that sleep. After a restore they are between two attempts, and the case for `execve` hung there.
