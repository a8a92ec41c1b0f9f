# A replay went in at once, so a server with `select` or threads reordered it
Area: TCP and gateways

- **Showed.** In a hold, a client gives up on a request, and 0.2 s later sends another on an older connection. Afterwards the server carried out the newer one first. It takes no failover.
- **Found by** reading, after an independent check of the network's promises, by a model, had shown [the same with epoll](replay-in-descriptor-order.md).
- **Cause.** TCP got the replay in order, but all before the program ran. `poll` and `select` have no order, and threads that wake together race.
- **Fix** (`primary/src/steps.rs`). If a replay has a request and also its connection's reset or FIN, what came 30 ms or more after that request waits until the program sleeps.
  So does input that comes after the replay. No epoch is cut meanwhile, and operators wait, so receipts and dates never count what the program hasn't had.
  A standstill of under 2 s brings no replay, only a full socket, and the tests still failed there. So a request also waits if it is 30 ms less late than one that has just gone in late, followed by its reset.
- **Tests.** `old_bytes::a_replay_keeps_its_order_in_a_server_*`, and those of `steps`.
- **Cost.** None if no client has hung up on a request. Otherwise the program's own time for each step, and up to 0.5 s if it never sleeps.

## What is left

Nothing shows from outside that a program is through with a request, except that it sleeps. So the order can still be lost:

- if the program is still at work after 0.5 s for all steps, or after a step's share of that if it only computes. Without that bound, a program that never sleeps would never be served.
  That time was once by the clock, and is now [the program's own](paused-program-reads-out-of-order.md);
- if a thread sleeps in the middle of the old request, as for another server's answer;
- if its client has vanished without a reset. Such a request gets no step of its own.

A step for every request would cover the third, and slow every failover of a busy service. It was not tried.
What is left happens on Linux too (`old_bytes::as_on_linux`). The steps are now part of [the one queue](../decisions/horizon.md).

## On starved cores, while steps went by the clock

An independent check of the order of input, by a model, saw 42 aborted writes follow newer ones in a threaded Python server, with three clusters on four cores. It was traced with a gateway frozen for 2.8 s around a crash, three clusters on two cores, and a load average of about 200.

| Server | Aborted | Followed a write from over 0.1 s later |
|---|---|---|
| Redis | 547 | 0 |
| Python, a thread for each connection, five runs | 779, 833, 428, 729, 972 | 115, 102, 51, 91, 157 |

In the last three runs the server noted each late write. Of 303, 113 were on a connection that it accepted only after it had carried out the newer write, and in 4 it called `recv` only then. The other 186 had a thread waiting in `recv`, and 106 of those were done within 0.1 s of the newer write.
So both requests were with the program together, and its threads ran in an order of their own once the steps' 0.5 s was used up. That is inferred from these times and from Redis; the order in which the sockets got the bytes was not recorded.
