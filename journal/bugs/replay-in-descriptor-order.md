# After a failover, the program took the replay in the order of its descriptors
Area: TCP and gateways

- **Showed.** Redis, with a client that resets after 0.2 s and writes again on an older connection. After a power cut, or a failover of over 0.2 s,
  the aborted write undid the confirmed one in every pair that lay in the outage: 2 to 6 of 15. e60a440 does the same.
- **Found by** an independent check of the network's promises, by a model.
- **Cause.** A restore makes every level-triggered interest a candidate, in the order of their age, and news kept a candidate's place.
  Reading the code showed two more ways to lose the order. An epoch didn't have the order of requests that were still unread.
  And a wait with room for fewer events than were ready chose them by age, with no failover at all.
- **Fix** (`kernel/src/epoll`). Candidates stand in one line, and a wait takes from its front. One that had nothing to read at the restore goes to the back with its first input,
  which also covers edges, nested epolls and interests in writing. They aren't dropped at the restore, since a signalfd's readiness depends on who asks.
  A cut saves the first 4,096 of a line of two or more, in a new kind of record. Until a service from e60a440 is fully upgraded, that record isn't loaded.
- **Found sound,** by reading. Accept queues are saved in order, and packets wake threads in the order of their delivery. That is not enough for threads: see [the next bug](replay-at-once.md).
- **Tests.** `epoll_order::*` in the kernel's `fuzz`. The check's script now undoes none, after a power cut, or with two nodes killed or cut off.
  A cluster test with a Python server passed without the fix too, and was dropped.
- **Cost.** A restore asks each candidate once more. A cut of a busy server saves a few bytes for each waiting connection. Speed was not measured.
