# After a failover, a full inotify queue made each write 700 times slower
Area: The kernel and memory

- **Found by** an independent check of our kernel's answers to programs, by a model.
- **Showed.** A server watched a folder and never read the queue. After one crash it answered 250 requests a second of 1,000, and waits grew past 13 s.
- **Cause.** The number of queued events is not saved. It was counted anew for each event, and stored only if that was queued, which none is in a full queue.
- **Fix.** The number is stored when it is counted.
- **Test.** `a_restored_queue_is_counted_only_once`, in `kernel`.
- **Cost.** None.
