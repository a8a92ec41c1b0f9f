# `SEM_UNDO` took a program past its memory limit
Area: The kernel and memory

- **Showed.** With `--memory 32M`, 120 processes each changed 100,000 semaphores. No call failed, and an export had 46 MB.
- **Found by** an independent check of the guards, by a model.
- **Cause.** A table counts its rows, and not what they own. A process's changes to a set are one row.
- **Fix.** Those rows are weighed, and a `semop` that would add to them fails with `ENOMEM` when memory is short. One that gives a semaphore back never does.
- **Found on the way,** by going through the kernel's tables. A socket's options were not weighed. Empty datagrams, `sigqueue` and inotify's events were counted and never refused, and one `semget` could pass the limit by megabytes.
- **Test.** `semaphores`, `changes_of_semaphores_to_undo`, `empty_datagrams`, `queued_signals` and `inotify_events` in `tests/sandbox/hoarding.c`.
- **Cost.** 32 bytes of the limit for each semaphore to undo, and 48 for each option that is only remembered.
- **Left.** A sleeping `poll` is charged for its list, and not for its places in line, which take a few times as much. Terminals' screens and files' extents are counted, and not refused.
