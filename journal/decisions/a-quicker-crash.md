# A quicker crash
Area: Operating and security

- **Problem.** On a full machine a crash cost 210 to 320 ms, against a target of 80.
- **Choice.** Find a steady machine late after 25 ms, and have a link forget its round trip after a silence.
- **Result.** 165 to 257 ms, in runs side by side. **The target is missed.** Over two thirds of what is left is the backlog.

## The timeline

`bench machine --heap 200M --test crash --runs 4 --duration 1s --warm-up 5s --impatient`, and the same with `freeze` beside it on other cores. The machine had 32 quiet cores of an AMD EPYC, and one disk. The builds had no profile, and logged each step.
They took turns, three runs each. The first run before the change hit its time limit of 110 s, and printed nothing; we don't know why. Each fault moved two to eight primaries.

| ms from the last append, in most failovers | Before | After |
|---|---|---|
| A backup finds the primary late | 45 to 65 | 19 to 42 |
| The winner is promoted | 62 to 104 | 30 to 65 |
| The gateways' replay is in | 2 to 4 later | the same |
| The first cut, with little but ACKs and repeats | 10 to 20 later | the same |
| The first 20 to 40 new answers | about 30 after the replay | the same |
| The backlog is gone | at the longest wait | |

| The longest wait of each fault, ms | Before | After |
|---|---|---|
| `crash` | 410 289 244 200; 211 186 258 212 | 213 276 120 127; 180 141 172 192; 171 141 176 145 |
| `freeze` | 326 318 285 240; 208 211 368 300 | 246 287 184 163; 165 186 132 114; 196 256 260 257 |

`kill` frees its victim's memory on the survivors' cores, in the very moments that are measured. A machine of its own doesn't, so `crash` frees it afterwards. `kill` is unchanged, and was not run here.

## Detection

It gained about 30 ms by itself, and as much again of backlog.

| Option | |
|---|---|
| Pulses every 5 ms | Not built. It would double their 1.4% of a core on each node, and their datagrams. |
| Two empty looks in a row | The sender's and the observer's phases drift, so one empty look is sure to come. Counted in looks, that is a delay of 10 ms, and earns 40. |
| **Time each pulse by its arrival, and look again at the moment when one will be too late** | It costs a further wake-up only when a pulse is missing. |

A real-time thread on a guest whose 32 cores all compiled woke 4 to 13 ms late about once a second, and never that late in two minutes in which its cores were free. So a crowded machine soon has a record that earns it 50 ms or more.
What remains is the first long pause of a machine that was calm. The short grace therefore takes a record of 5 s, and neither machine may be pressed.

The grace first travelled in the verdict, which heartbeats carry too. That changed their encoding, and the fixture of protocol 6 caught it.

## The first entry's wait

A process that is frozen has an acknowledgement in its socket, and reads it seconds later. QUIC takes that for a round trip, and paces by it. The link to the primary soon has better samples, but that between two backups is idle.
So when one of them won an election, the 300 to 600 kB of log that it begins with took 15 to 60 ms.

Now the link drops QUIC's estimate at the first fresh sample after a silence, if it is over twice that sample and over 30 ms. On three cores, from the vote to the promotion took 44 ms in one of seven freezes before, and at most 18 in 68 failovers after.
Turning the pacer off would have changed long and shaped paths too. A test that stopped both ends passed without the fix, since a probe then goes out before the old acknowledgement is read.

## What is left

In the first 30 ms after a handover, on three cores of an Intel guest, the program gets 13 ms of CPU, and its profile is flat: faults take 1.6. Its primary, which compares and packs, mostly shares its core. They answer about 4,000 packets a second at first, which is just the rate at which requests come.
All connections share the program's turns, so the oldest request waits until nearly the whole backlog is gone, new requests included. The last epochs of that last 25 to 50 ms.

| Tried, with three services on three cores | The median wait, ms | Failovers |
|---|---|---|
| As it is | 94 | 8 |
| One carrier for the first 300 ms | 109 | 15 |
| That, and epochs of at most 12 ms | 100 | 7 |

**Not settled:** taking no new input until the replay has been served, and cutting once at its end. By arithmetic that gives about 75 ms. Our trial's gate opened at once, when the restored program first looked idle, so it showed nothing.

Both backups also apply up to 200 ms of epochs when they begin to doubt, which takes 3 to 5 ms of the election. In two handovers soon after a freeze had ended, the promotion came 100 to 120 ms after the request for votes. That was not traced.
