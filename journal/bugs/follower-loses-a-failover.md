# `logs -f` lost four seconds of output in a failover
Area: Commands and control

- **Showed.** At 4,000 lines of 200 bytes a second, 13,700 to 15,800 of 40,000 lines never came when the primary was killed.
- **Found by** an independent check by a model.
- **Cause.** The follower waited for the dead node, for up to 3 s, and then for a survey that waited for it too. The log held 256 KiB, which is a third of a second.
- **Fix.** It reads all three replicas at once, each over its own connection, while it looks at the service. And the log holds 8 MiB. No quicker follower could do without that: after a stall of 0.4 s the program writes 320 kB in one epoch.
  None of the 40,000 is lost now.
- **Not built.** To hold the program for a follower, which would let an operator's terminal stall clients. A log on the nodes' disks, which would also serve a follower that is minutes behind.
- **Test.** `life::following::*`.
- **Cost.** Up to 8 MiB more on each replica of a service that has written that much. `logs` of a full log takes 0.8 s, against 0.04. A follower may be sent the same bytes by each replica.
