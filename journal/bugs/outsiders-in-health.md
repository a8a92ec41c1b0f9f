# A port of `exec` had a program restarted, and checks' processes piled up
Area: Commands and control

- **Showed.**
  1. An operator ran `python3 -m http.server` for a moment in a worker that has no port. 20 s later the worker had "stopped listening", and was restarted.
  2. A check through `su -c` timed out, and left its command running each time. In the end the program could not fork, and exited.
- **Found by** independent checks of rollouts and of the guards, each by a model.
- **Cause.** The kernel reported every listener as the program's. And it knew a check's processes by their session, which `su` leaves.
- **Fix.** Sockets that only outsiders hold are left out of the ports (`kernel/src/operator/ports.rs`). The same mistake was in the two other signs: such a socket's unread requests, and an outsider's deadlock, no longer count either.
  A check's processes have a saved mark, which `fork` passes on and nothing takes off.
- **Test.** `life::false_alarms::ports_of_exec_*`. The two other signs have none.
- **Cost.** A new kind of record. While an outsider has a socket, a change of ports goes through all descriptors. `status` no longer shows the ports of `exec`.
  An image of state version 2 loses the marks in a failover, so what that one check has moved to another session stays.
- **Not built.** Killing every outsider that is in no operator's session needs no record, but would end a daemon that `exec` had started.
