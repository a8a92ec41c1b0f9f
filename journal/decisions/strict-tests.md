# Fault tests that had been made lighter
Area: Testing

- **Problem.** Three fault tests were made lighter after they failed, and five more changes to tests and the checker had been seen only by their author.
- **Choice.** Mend the placement bug, restore every load, and have an independent check go over the five.
- **Result.** The three are as they were. Four of the five had let something new pass, and are tightened.

## A drain that needs every last place (0156c70)

Five nodes with three places each held four services, and the drain of one was sometimes refused. Replicas are placed one at a
time, so the last free places may be on nodes that already hold the service which needs one. Trying the moves in another order
is not enough: if two services that aren't on the drained node both avoid the same node, only moving one of *them* helps.

So a replica with nowhere to go now has room made for it: another service's replica moves to a free place, if that costs it no
rack (`placement/room.rs`). One such move is always enough when replicas are of one size, since a full node holds some service that
a node with room lacks. With unequal sizes a drain can still be refused that a longer chain of moves would allow. Room that a leaving
replica will give back is waited for, and no longer counts against a drain. A lost replica gets room made for it in the same way.

`a_drain_that_needs_every_last_place_…` tries every way in which those twelve replicas can lie. Our first version failed it too: for one pass it took a
replica that had just left for still there, and said that there was no room.

## Loads that shrank with the cores (6a7f863, 1778423)

The full loads were run everywhere again, and under four cores their failures were only printed. That [hid lost data](../bugs/tests-that-could-not-fail.md), and is undone.

## The five

| | What it let pass | Now |
|---|---|---|
| 0adee8e, one voter is no majority | Any stall or hold, once a primary stopped listing its backups, even if they had ended themselves. That was the system's own word. | Only a recorded fault takes a vote away: see [the stricter checker](stricter-checker.md). |
| 77f856f, a program killed beside a stopped replica | Any number of failures in the 2 s after waking, also of the next process. | Only the process that ran the killed program. |
| 7996201, the power tests | A `status` that failed, for up to 90 s, in four places where it had had to answer at once. | It must answer at once again. The job still waits for a client and not for 2 s, which checks no less. |
| 9ca6bef, a slow disk's last sync | Up to 4 s more of outage for every service on that node, for as long as any one replica said that it was in a sync. | The fault is over when it is undone, as it was: the disk then lets go of the sync. So that no sync is shorter than before, the fault lasts one sync longer. |
| 7f38649, the zombie tests | Nothing about the fence: its assertions are the same. It tries again only when a log shows that tracing got the primary replaced before it was caught, and then there was no zombie to test. The load's 3 s still hold through the retries. | Unchanged. |
