# The fault campaign

**Problem.** A checker that asks the system how it is doing passes whatever the system believes. And real daemons don't replay.

- **Record first, judge later.** A round only writes files and the checker only reads them, so the same checker takes a record
  from separate machines, and a failure can be studied without making it happen again.
- **A commit is the backup's word.** The first trace had the primary log "committed", which a primary that releases early would
  log too. Now each replica logs what it has received and what its disk has synced, and a captured packet needs a second machine's
  line from before it left the gateway.
- **Zombies, exactly.** A gateway can be stopped between admitting a packet and writing it, so a time limit would be either flaky
  or blind. It holds one packet at a time, so a packet was admitted after the one before it left: that bound is what is checked.
- **When a stall is allowed comes from the faults,** and not from `status`, by which a service could excuse itself. A paused or
  cut-off voter counts again the moment that its fault ends.
- **Short rounds on fresh clusters,** side by side. Captures stay small (about 1 MB for each second of a round, more with bulk
  transfers), and a service that rightly lost its majority spoils one round. What needs hours to go wrong is not seen this way.
- **Delay and clocks.** The kernel has no `netem`, so packets are routed through a TUN device and sent on later. Time namespaces
  leave the wall clock alone, so nodes preload a 30-line library that adds an error from a mapped file.

**Wrong turns, all in the harness.**
- The first "zombie" fault delayed all that the primary sent. Then its epochs don't commit either, and it has nothing to release:
  a gateway that ignores terms was caught in 1 round of 7. Delaying only the way to the gateways caught it in 3 of 4.
- The bug "promote a stale replica" only won the election, and then stalled for good because the other backup's acknowledgements made
  no sense to it. That is caught as a stall, but proves little, so the bug now also starts the program.
- Rounds slowed down as a campaign went on, and clients "stalled" for 3.5 s with no fault. The capture showed that the *client* had
  been silent. Giving `ip` and `nft` another `PATH` makes Rust use `fork`, of a process that had grown to 1.7 GB.
- The load average says little here, since a sandbox's waiting threads count in it (260 with 11 running). A round also records when
  its own probe was held up.

**The first runs:** 2,109 faults in 119 rounds, with 1,302 failovers (11 with no cause that the checker saw), over seven versions
of the code, with disks in memory, on a host that other work kept at 65-90% CPU pressure. No reset, gap, repeated effect, forgotten
answer, early release or zombie output. A round's longest stall while servable had a median of 1.75 s, and passed 3 s in 28 rounds
(and in two more by the checker's mistake); see `failures-campaign.md`. The last nine rounds, at the highest load, all failed so, with
stalls of up to 15 s. Two changes to pacing had just come in, but side by side at 72% pressure the code with and without them
passed alike (17 faults each). The 26 rounds with only two light services had one long stall in 533 faults. A run on a quiet host is still owed.
