# Noticing a crash in 50 ms
Area: Operating and security

- **Problem.** With leases that end early and a warm sandbox, the 160 to 200 ms of detection were most of a crash's stall.
- **Choice.** A busy primary's node sends a pulse every 10 ms. A backup campaigns when those have stopped for 50 ms, and the primary itself has sent it nothing for 40.
- **Result.** A frozen primary's clients waited 116, 127 and 95 ms, where the same build with pulses that never arrived gave 231 and 215. The load and machine were [the warm sandbox's](warm-sandbox.md).

| Option | |
|---|---|
| All heartbeats every 10 ms | Not built. The measures of loss and delay count heartbeats, idle nodes would wake four times as often, and a suspicion ends copies and links. |
| Only the epochs' silence | Not built. A spared backup hears nothing for 70 ms, and an idle program sends nothing. |
| Pulses from two cores | Not built. Four real-time threads, on a guest with a load of over 100, were never 10 ms late in 100 s. |
| **Pulses and epochs together** | Two threads must stall at once, and then clients are waiting anyway. Any message from the primary ends the doubt. |

A machine earns the 50 ms with 2 s of pulses. A delay of 20 ms makes it 80 for five minutes, and one of 50 leaves only the ordinary timeout. A machine that really failed is not marked.

**False failovers.** Two services at a bursty 4,000 requests/s on three cores had none in six minutes, during which the host ran out of memory for about two. The fifteen minutes of a full machine were not run.

**Cost.** The heartbeats' thread took about 2.2% of a core with pulses and 0.8% without, in a cluster of three. A node of the reference fleet would send and get 1,200 more datagrams a second; that was not measured.

**In the simulator** odd seeds have pulses. 5,600 fresh seeds of three replicas passed. Of 2,500 with five, three stalled for over 3 s in an election, two of them without pulses. They passed on the next build, where one of 2,500 others stalled. In that one two seats belonged to replicas that had been restarted. Those never answer, and their nodes aren't suspected, so the other three didn't see that their vote was split, and twice waited out a whole candidacy. A seat whose node runs another replica now counts as lost. Of 2,500 seeds, one stalled just before that change (4400089) and none just after it.

## What went wrong

- An empty message is the tunnel's own probe, and was never delivered. Nothing failed: the record took the 40 ms between heartbeats for delays, and allowed 160. Only a measurement showed it.
- Our first guess at that was another: that the word of pulses comes up to 40 ms before the first of them. It does, so the first 80 ms no longer count.
- The simulator's test of leases then took 264 ms in one setup. A backup whose window was small had been spared though it was 171 entries behind, and the new primary had to wait for it. One whose last batch has yet to leave is now never spared.
