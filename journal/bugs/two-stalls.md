# Two stalls over 3 s
Area: Replication

- **Problem.** A primary that was killed beside a backup that was 200 ms late and copying cost 5.7 s, and a power cut of every server cost 3.9 s after their return.
- **Choice.** Keep the log for a late backup, so that it need not copy; never copy from a late one; and let old leases run out while the image loads.
- **Result.** The first two have scripted tests. Measured again, both stalls remain in their worst forms: 6.3 to 6.9 s for a copy that has only just begun, and 5.6 to 7.5 s for a heap of 2 GB. The first [was mended later](restart-and-copy-stalls.md).

**The late backup** ([the run](../runs/separate-machines.md)) fell out of the log three times. A backup that had not answered for a second was owed only 16 MiB, which is what a dead one gets, so that a lost rack doesn't
cost 256 MiB for each service. Now one whose machine is alive gets the larger log for 3 s of silence. A backup that takes over 100 ms to store an entry is no longer a source of copies, since
every commit may depend on its link.

A backup that is in the middle of a copy when the primary dies must still finish it before anything commits. It could acknowledge entries sooner, but would hold them with no image to apply them to, and
then only one machine would have the state.

The test that kills a primary beside a *current* backup that is 200 ms late stalled for 2.5, 2.8, 2.9 and 3.3 s with QUIC links, on a host with a load near 100, and so failed once in four.
In that run the late backup became primary. The cause has not been looked for.

**After a power cut** a replica loaded its image, and only then began the 1.2 s in which its predecessor's leases run out. That now counts from the start of the process. So a service goes on after
the longer of the two, and not their sum. Loading took 1.6 s for 2 GB in that run, on one thread, and is what is left to shorten; a larger image or a slower disk still passes 3 s.
A rally that had gone to the wrong replica also cost 2.4 s ([how](../decisions/keeping-the-vote.md)).

## Measured again

`dispatch` at the reference load on three nodes, three runs each, on five cores that other work shared.

**The late backup.** It is paused for 5 s, its packets are made 200 ms late, it is resumed, and the primary is killed as soon as it begins to copy. With 200 MB the stall was 6.9, 6.3 and 6.7 s.
The election is over after 0.7 s. The copy of 26 MB takes 4 s, since it has a new TCP connection, which needs 20 round trips for it. The promotion follows 0.4 s later, and the
program is then throttled for over 2 s more. A copy over the replicas' own link, whose window starts at 1 MB, would save about half of that, and still miss 3 s:
beside a late backup that is *current*, the stall is 2.4 s already. Not built.

**The power cut.** From the machines' return to the first answer took 1.3 to 1.4 s with 200 MB, which is the wait for old leases, and 6.5, 5.6 and 7.5 s with 2 GB. All three load at once, each on one thread,
and all three must finish. Test, of the first: `power::a_service_answers_in_time_*`.
