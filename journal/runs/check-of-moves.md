# An independent check of moving by waits
Area: Independent checks

**In short.** No loss; a primary that went back and forth beside a node in maintenance, and an outage that `why` made up.

By a model that wrote none of it. Test builds ran 3 to 5 nodes on four cores that other work shared, so the waits are no measure of speed.
Redis and a threaded server had checked loads of 1,000 to 2,000 requests a second. Half of the clients gave up after 0.3 s. Most cases ran once.

**No answer was lost or wrong, and no connection was reset.**

| Tried, with `dev fault slow` | |
|---|---|
| One, two, then three of a service's machines at 90% | It moved twice, and then stayed. In a second run it moved on to a machine that was as slow, and why is not known. |
| All at 60% for 15 s | No move. |
| Thirty slow spells of 0.1 to 0.6 s, on any node | One move. |
| Slowness that follows the primary | Its rests doubled. |
| The primary or a backup killed 0.15 to 0.6 s into it, ten times, with three and five replicas | No wait over 0.5 s. |
| A drain, and an update | Each took under a second. |
| A program that only computes, or is at its `--cpus` | It stayed, and `why` named the cause. |
| One or two of three nodes of release 0.3 | Seven of eight slow primaries were replaced. One stayed for the 5 s, with waits of 0.34 s. |

## Mended

- **A primary went back and forth 27 times in 20 s,** between two slow nodes and one in maintenance. It fled to that one, and control sent it back, as a primary with no history.
  Now each node remembers a service's rest, however the primary arrives: 8 changes in the first 20 s, and fewer from then on. In `detector/tests/fleet.rs` it flees at most 11 times in five minutes, where it did each second.
  **That has a price:** it spends its rests on a slow machine, and the longest wait rose from 0.64 to 1.36 s.
  Two other ways were not built. A node in maintenance could welcome nobody, but nodes aren't told of their maintenance. Or control could leave the primary there, but the operator has been told that the node leads nothing.
- **`why` blamed an outage for a quarter of a healthy request's wait.** It took any doubt of a packet's date for a gateway's standstill, and every packet had come to have one.
- **The tests that replaced those of the trials lacked two cases:** a process that gets no core at all, and a slow machine whose clients don't wait. Both are back, and passed as the code was. The others are as strict.

## Left

- A machine at 90% may be found *late* before its clients wait. That is a failover with no cause in `events`, and the machine doesn't count as slow. Balance gave it a primary after 30 s, which fled within 0.5 s.
- While other work crowded the cores that they shared, two sound nodes swapped a primary each, once.
- On cores with no idle time, a primary stayed on a machine at 90%, with waits of 0.7 s. [That can be far worse](../bugs/starved-primary-stays.md).
- A backup was killed just after it had handed over. `status` then gave "a primary is being elected" as the reason for `degraded`, though there was one.
