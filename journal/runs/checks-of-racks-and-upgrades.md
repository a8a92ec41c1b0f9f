# Independent checks of lost racks, clients and upgrades
Area: Independent checks

**In short.** What held, and the leads.

Models that had written none of the code checked f85fa98 on real daemons, with small services. Each find has a file of its own. This is what held.

| Run | Count | Result |
|---|---|---|
| A rack killed, paused or cut off under load | 35 | No wrong answer. The 27 with plain requests waited 1.04 s at most |
| The same while a group changed between three and five | 17 | No wrong answer, and one stall of 6.3 s |
| Power cuts of a writer that checks itself, at up to 80 MB/s | 28 | Right |
| Random histories of files and mappings, through 80 faults | 365 | As on Linux, but for one errno of `rename` and folders' link counts |
| Upgrades from e60a440 under load, in both modes | 4 | No wrong answer. One had three stalls of 3.1 to 4.2 s, on shared cores |

So 52 lost racks showed neither the ["violation"](eight-machines.md) nor the [forgotten writes](checks-of-the-third-design.md) that were once seen. Their load was only 100 to 300 requests a second.
Delay, reordering and duplicates were not checked: the tool that made them failed.

## Leads

- The stall of 6.3 s followed a shrinking while a rack was away, which left two copies in one rack.
- One backup with five replicas made `restore --all` restore nothing on four nodes.
- `exec -it` hung on piped input with no last newline. `cp` skips FIFOs and sockets silently.
- A UDP peer that the service has written to first never counts as a client on that flow.
- With one member of etcd cut off while two were emptied, etcd stayed down for two minutes.
- By reading, an empty file of revoked names counts as an empty list. And after two failed copies, a very slow third may not keep its replica's seat.
