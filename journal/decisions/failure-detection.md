# Noticing that a replica has failed
Area: Failover

- **Problem.** A failover starts with noticing, but a false alarm causes one too.
- **Choice.** Send heartbeats between daemons that share a service, fast only for primaries, and count silence in the observer's own ticks.
- **Result.** A dead primary is suspected in 160-200 ms, and a bad link within about a second.

The stall at failover starts with detection, but a false alarm under load causes a failover of its own.
And an idle node's work must follow its own replicas, not the fleet.

- **Heartbeats go between daemons that share a service,** from a real-time thread with its own UDP socket. One datagram has a
  pulse for each shared replica, so the same mechanism reports a dead machine and one dead or stuck process.
- **Only primaries beat fast** (every 40 ms; suspected after 5 silent ticks, so 160-200 ms after the last beat). No client waits
  on a backup's failure, so those beat every 200 ms and get 1 s. With 8 primaries and 16 backups, all with different peers,
  that is 560 datagrams a second where one rate for all would be 1,200.
- **A quiet primary beats slowly too,** if its node has more than 12 replicas: under five epochs a second, it is suspected after 680 ms.
  Watching it closely cost more than its requests (`scale.md`). Under overload every limit grows (`overload.md`).
- **Silence is counted in the observer's ticks, not by its clock,** and a tick reads the socket first. A machine that
  was paused for 10 s counts one tick, and so suspects nobody on waking.
- **A process that ends is reported at once.** One that is stopped is found by a ping (every 250 ms for a busy primary, else every second) and `waitid`;
  one that is stuck, after 1.5 s. It is killed only after 30 s: it may hold the only other current copy in its memory,
  and when a whole machine is resumed, the daemon may wake before it.
- **The socket is read only at ticks,** since waking costs more than a datagram (`scale.md`).
- **Links are replaced when heartbeats come back.** TCP's backoff doubles, so after a 10 s partition an old connection could
  stay silent for several seconds more.

**Measured** on the local cluster, one run each, with 25 ms epochs and a machine busy with other work. `dispatch` with 2 GB at
4,000 requests/s stalled for at most 356 ms when its primary's machine was killed, and 337 ms when it was paused. Restoring the
sandbox was 3-5 ms of that. With 40 small services on 9 nodes, the loss of a rack failed over 13 and no others, and the longest stall
was 785 ms. An idle daemon in that cluster used 0.9% of a core, an idle primary 0.05% and a backup 0.01%.

## Links that are bad but not dead

A primary is also suspected when its link loses or delays beats while the other backup's link is good. The first version judged only
what a backup *received*, at the rate that beats came anyway. It missed delay towards the primary, and it took 5 to 6 s to forget
a backup's trouble, which both blocked needed failovers and caused needless ones.

- **Each beat reports how the receiver's beats arrive,** and a link is as bad as its worse direction. The primary's commit times
  would show the same, but can't tell a bad link from a slow disk, nor say whether another machine would do better.
- **A link in doubt carries a beat at every tick,** so trouble shows within a second, and is forgotten within 1.3 s.
- **No probation.** A machine that had been slow was no standard for 30 s, so that a service which fills its link would not be chased
  around. That also spared the next slow primary. Now a primary is spared only if it turned slow within 3 s of the last one.
