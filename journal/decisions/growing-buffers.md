# Receive buffers that grow as they are read
Area: Running a program

- **Problem.** Each connection could buffer 4 MB. Under overload the backlog lay there, as replicated state, and each request had come as a packet of its own.
- **Choice.** Start at 64 kB. Grow to twice what the program reads in a round trip, and only while it keeps up.
- **Result.** Offered twice the most, a machine answers 86-94% of that most, where it answered 67%. The aim is 90%.

A program that is behind now closes its windows, so the backlog waits in its clients' own send buffers. They pack it into full segments, and send one only when the program has made room.
In a profile of the overload, the gateways' share of the measured cores' work fell from 15% to 8%.

| `bench machine --test overload --services 4 --heap 50M`, on four cores with logs in memory, one run of 20 s | answered | of the most | the quiet service's p99 |
|---|---|---|---|
| 4 MB | 47,951 | 67% | 18 ms |
| growing | 78,742 | 92% | 11 ms |
| growing, at b758e15, three runs beside busier neighbours | 57,380, 61,147, 61,785 | 86, 94, 92% | 16, 13, 13 ms |

Three more runs at b758e15 gave 94, 141 and 80%, with the quiet service's p99 at 0.4-1.3 s. Other work had then filled the host's memory, and Linux reported stalls for it, which is the likely cause.

**The rule.** Linux measures the peer's round trip from the receiving end, which takes timestamps. We send none, and our round trip also has the time for which a window is held. So the period is the
connection's own estimate plus 250 ms. That is generous, so a second condition does the real work: a buffer grows only on a read that leaves it three quarters empty.
Two simpler rules were reasoned away, and not built. Doubling after each buffer's worth lets a quiet connection reach 4 MB in time, just before the overload.
Growing when the peer reaches our window's edge never fires on a long path, where the edge has moved on by the time its bytes arrive.

**Nothing new is saved.** After a takeover the size is what the connection has promised: its unread bytes and its window. A size that the program has chosen with `SO_RCVBUF` is fixed, as on Linux, and
`SO_RCVLOWAT` makes room for itself. Chosen sizes are doubled, so an odd one stands for "not chosen". Sockets in an older snapshot keep their 4 MB.

Connections within a service keep large buffers, since their bytes are shipped on whichever side they wait.

## What is left of an overload

With eight services on eight cores and a real disk, e60a440 answered 84, 96 and 88% of its most, and the quiet service had p99 of 39, 55 and 64 ms. In turn with it, 7ba0775 had 57, 89 and 83%, and 51, 36 and 49 ms, for a third as many answers.

In 2 s of an overload on six cores, every thread on a request's way waited 0.2 to 0.9 ms for a core each time that it was woken, and a request takes about ten such steps. The gateways ran for 0.6 to 0.8 s each.
Each busy program also had all four of its carriers going, probably because a thread that the host holds up for 1 ms passes for one that computes.

**Wrong guess:** that those carriers are what the quiet service waits for. With `--cpus 1` the machine answered 111,000 a second instead of 90,000, but the quiet service's p99 was 117 ms instead of 35. That is one run of each, beside builds.
So no limit on the carriers of a saturated machine was built. It would also slow a collector that has the cores to itself.

## Since then

A buffer [starts at 128 kB](../bugs/small-first-buffer.md). The overload was not measured again.
