# What is left of a failover's stall
Area: Measurements

- **Problem.** A crash of one service was reported to cost 206 to 274 ms, against a target of 120, and a handover 50, against 30.
- **Found.** The first figures were from a build that had no [pulses](../decisions/pulses.md) yet. With them it costs about 100 ms, of which half is detection and a third the backlog.
- **Choice.** The backups' link opens its window when the primary is *late*, and not only when it is suspected. Giving the program its backlog oldest first lost.
- **Taken out again.** The earlier opening gained 1.5 ms, and sends a message on every link at each false alarm. It was never shown to be harmless on a crowded cluster.

Each replica noted its steps in memory. The load was the threaded server's bursty 4,000 requests a second, on a guest whose idle time went to compilers.
Disks were in memory, so flushes cost nothing. The builds had no profile.

## The timelines

Usual ranges, in ms from when the request that waited longest was due. Heaps are of 200 MB.

| | A handover, alone on six cores | A freeze, alone on six | A kill, on the full machine |
|---|---|---|---|
| A backup finds the primary late | | 37 to 54 | 27 to 56 |
| The other agrees, and one is elected | 1 to 11 | 46 to 59 | 36 to 58 |
| The first entry commits | 3 to 12 | 52 to 66 | 40 to 80 |
| The first epoch commits | 12 to 22 | 61 to 76 | 60 to 97 |
| That request is answered | 19 to 37 | 90 to 115 | 113 to 169 |

The first two columns, and most of the third, had the [helpings](#helpings-lost). Without them, on three cores, six freezes cost 98 to 104 ms and six kills 103 to 120.
With 2 GB, three handovers cost 37, 42 and 25 ms. Taking over the warm mappings then takes 2.3 ms, and not 1.5. A kill cost 173, of which 71 were detection, on a host that was running out of memory.

On the full machine with its service of 2 GB, three freezes cost 128, 138 and 173 ms, and three kills **204, 279 and 371, against a target of 250.** The last moved seven primaries. The window below opened early in about half of those failovers.
Both faults look the same to the survivors, and each kill's worst service had its first epoch committed by 105 ms. The rest was backlog. We put that down to the local cluster: a kill spends a second freeing 3.4 GB on the survivors' cores.

After the first epoch the program is still cold: each page that it writes is copied first. It then answers about 10,000 requests a second, while 4,000 to 8,000 go on coming.

## The link between the backups

The winner of an election must send the spared backup 0.2 to 1 MB before anything commits. In three of 22 failovers that took 56, 62 and 136 ms.
That link is idle, so a suspicion opens its window. But pulses begin the election at least 100 ms before any suspicion.

Fourteen freezes of the full machine, in which each backup tossed a coin:

| From the election to the first commit, ms | Median | Worst | Failovers |
|---|---|---|---|
| The window opens at a suspicion | 6.5 | 46 | 28 |
| And when the primary is late | 5.0 | 26 | 38 |

The longest waits in those freezes were 141 to 230 ms.

**Left.** Every case of over 11 ms had a link whose smoothed round trip was 150 to 730 ms, by which QUIC paces it. We take it that the peer's own freeze, seconds before, had left that. Nothing corrects it on an idle link.

## Helpings lost

The request that waits longest is among the oldest, and yet is answered 30 ms after the first. So a new primary gave its program 32 packets, and half as many again each time that it had finished, or after 10 ms. New input queued behind them.
It was on in two terms of each four, so both kinds share each run.

| The longest wait alone on three cores, ms | All at once | In helpings |
|---|---|---|
| A freeze | 104, 100, 98, 102, 101, 98 | 88, 95, 84, 116, 106, 90 |
| A kill | 108, 105, 111, 111, 120, 103 | 149, 95, 117, 94, 95, 103 |
| A handover | 113, 41, 33, 59, 29, 35 | 41, 39, 70, 57, 53, 50 |

A crash's median is about 10 ms better, and the worst cases are worse. On the full machine the last step took 10 to 97 ms with helpings, and 27 to 64 without.
Probably a server needs the backlog's large reads to catch up. A first version, which doubled the helping in each round, had given out three before the program had got far.

## A drain

Five drains of the full machine cost 140 to 218 ms. Their fourth node shared the measured cores. None of those waits was a handover's: they came 0.6 to 1.3 s or 4.7 s after the command, about when a wave of copies begins.
In the one that was profiled, new replicas, copies and the detector's trials then took over a core for half a second. A copy that was under way took 0.3 to 0.6.

**Not built.** Idle priority for copies, for [the same reason](stall-timelines.md#what-lost) as before. Nor a choice of heirs after a crash: the longer log wins, and a second move would stall clients again.

## Not explained

Once a backup took 133 ms to apply a batch, just after a kill, and once a new primary took 129 ms over its warm mappings. Three times a service with two copies was silent for 115 ms, seconds after a kill.
The host was short of memory around then, and a local kill frees its victim's on the survivors' cores. None came again in twelve more kills.

**Wrong guess:** that filling the heap delays pulses, and so lengthens detection for five minutes. In seven runs, one fill delayed one, by 20 ms. When the host ran out of memory, a delay of 30 did make a later detection take 127.
