# An overloaded server's threads let aborted writes undo newer ones
Area: The kernel and memory

- **Showed.** A server in C has a thread for each connection, and one mutex. It fell 8 s behind on full cores, under faults. Twenty clients reset a connection after 1 s, and opened another. They found 67 old versions, among 368 resets.
- **Found by** [an independent check of the promises](../runs/checks-of-0.4-promises.md#the-last-check), by a model.
- **Not the order of input.** Of the 30 that were recorded, 17 had been acknowledged before the newer write was sent, by up to 3.3 s. The other 13 were reset before any ACK. Redis, under the same faults, had none among 59 resets. And it takes no fault:

| With no fault, and 10,000 to 12,000 requests a second from patient clients | Cores busy | Old versions, among so many resets |
|---|---|---|
| 4f13040d with `--cpus 0.1` | 66%, 93% | 126 of 269; 117 of 252 |
| Release 0.3 with `--cpus 0.1` | 72%, 81% | 2 of 441; 0 of 418 |
| 120 µs for each request, clients that give up after 1 s | 97% | 90 of 185. On Linux nobody had to give up |
| The same, and they give up after 0.2 s | 66% | 1 of 345. On Linux 10 of 762 |

Each is one run of a release build, on four shared cores. Release 0.3 gave those clients 454 and 253 answers, and 4f13040d about 1,550, so it had far fewer newer writes to undo. Whether 0.4 is worse for each of those was not settled.

- **Cause.** Not traced. The runtime's lines and scheduler are as in 0.3. By reading, a mutex's sleepers are woken one at a time, and a new thread can take it ahead of them all. [New processes go first too](heavy-once-clients-give-up.md#still-open).
- **Open.** Nothing was tried. The program has both requests, so this is within [the fault model](../../docs/reference/fault-model.md#as-on-linux), but it is far likelier than on Linux when CPU is short.
