# A thousand real nodes
Area: Many machines

**In short.** With 10,000 small services, through a lost rack and a drain.

- **The question.** [Mock nodes](thousand-nodes.md) host nothing, send no heartbeat and copy in no time. Do 1,000 real nodes with 10,000 services start, lose 125 at once and drain 60, with no wrong answer, no reset and no wait over 3 s?
- **The smallest cluster for that.** On one machine, 20 nodes with 200 services of 1 MB took 7.2 GB at rest and 10.1 under load, with 6,600 threads. At rest they used a third of a core.
  Their first connections, all at once, filled four shared cores for 16 s. So a server of 8 cores gets 25 nodes, and 40 servers are needed. Three more machines have etcd, and five the clients.

## The first run

At 4191a199. It **failed.** Each service was the threaded server with 1 MB and one impatient connection. The busiest had a bursty 100 requests a second, the Nth an Nth of that, and each at least one.

**The start.** `apply` of all 10,000 at once took them in 25 s. Half were protected after 94 s, and nine in ten after 107. etcd's members took 1.5 cores each meanwhile.
- Starved machines were handed primaries [in a loop](../bugs/handover-loop.md), and the start had over 9,000 failovers.
- One machine's tunnel was full, and dropped 1.4 million packets. Its nodes' copies failed, so they stayed the emptiest, and were given more. We replaced that machine with an empty one, and the last service was protected after 228 s.

**At rest** a server with 25 nodes and 750 replicas took 0.56 cores for them, 0.7 for its tunnel and the like, and 9.4 GB.

**Under load** the servers were 57% busy, and hosts withheld 0.7 cores from each. p50 was 10 ms and p99 104. A lone request took **8 ms of CPU** in its three replicas and their daemons, where one in a busy round takes 0.12.
As the clients first connected, 1,100 services failed over for their links.

**125 nodes were lost** within 0.4 s, with the controller and a member of etcd. Within 15 s no survivor had an idle core, and that lasted until the load ended.
The median service waited **44 s,** and the worst **135 s.** 622 requests were never answered, and four machines were still jammed a minute later. No answer of 1.2 million was wrong, and no client was reset. The drain was not run.

- Clients gave up 825,000 times, and each time the server made a new thread for them.
- 100 to 200 services a second failed over, nearly all for links that dropped heartbeats because their tunnels had no core.
- Control and etcd kept up, on 3 of their 8 cores.

**Our wrong guess** was that 0.3 cores would do for a node. The local trial had shown the same collapse, and we put it down to compilers on its cores. Each node also rations its copies as if it had the machine to itself, so one machine took in 25 rations.
But a collapse that outlasts its cause is the product's, and a real fleet with as little room could have one.

**The next question.** Does the fleet hold with twice the cores for each node, and a tunnel for every five? That takes 200 servers of 3 cores.

## The second run

At 4ffb9441, with the same load, from eight machines. It **failed, and worse.** Hosts withheld 0.4 of a server's 3 cores, and tunnels and the like took 0.8. So the servers were 65% busy before the loss, and **we had not gained the room that we meant to.**

**One `apply` of 10,000 never ended.** Placing them is one decision, in which the daemon neither reads etcd nor renews its lease. It had taken 5.4 s in the first run, and now took 17 to 20 s, so each try lost its lease. We don't know whether the processors or the build made that difference.
Of ten parts of 1,000, begun 4 s apart, eight succeeded. The two others did when they were run again. All were there after 200 s.

**With no load at all,** 20 to 75 services a second failed over in the half minute after that. Those that we looked at blamed links.

**Under load** the median service's p50 was 15 ms. One gateway's host withheld three of its eight cores, and its clients fell behind before any fault.

**125 nodes were lost** within 0.4 s, with the controller. **Within 10 s no service answered through any gateway, and none did again,** though the clients waited for 60 s after their load. No answer of 0.4 million was wrong, and no client was reset. The drain was not run.

| | Before the loss | After it, and after the load |
|---|---|---|
| A gateway's cores | 1.2 | 2.1 to 2.9 |
| It sent, MB/s | 9 | 15 to 29 |
| It received | 11 | 5 to 15 |
| A server's idle cores | 1.0 | none |

- **The replicas healed meanwhile.** Copies began after 16 s. Half of the 3,753 services were whole after 33 s, and the last after 95. `status` then called 9,767 `protected`.
- **The gateways' tunnels dropped 0.1 to 1.3 million packets each,** and reported their peers as silent. The median server's dropped five. Gateways logged that they were out of reach of most services.
- So the jam was at the gateways, and fed itself with no client. That is like [the storm at 300 machines](../bugs/storm-of-copies.md). We guess that a queue of seconds lets every lease end before it is used, and that the asking for new ones keeps the queue full. **No packets were captured.**
- In the first run 94% of the services answered again once the load had ended. The machines differ too much to say whether the build has become worse.

## What to do next

1. Bring the jam about on one machine: a gateway with thousands of services, a path that carries a fixed count of packets a second, and an eighth of the primaries lost. Count its datagrams by kind, and bound the kind that grows, for the gateway as a whole.
2. Place a large `apply` in parts, or beside the lease's renewal.
3. Have a service that has lately been deposed for a link rest before the next time.
4. Only then borrow machines again. These two runs took 230 core-hours.

## The third run

**The question.** [The questions that fed the jam](../bugs/storm-of-questions.md) are bounded, `apply` places in parts, and passing loss no longer deposes a primary. Does the fleet now outlive a lost rack and a drain?
One machine holds 160 loaded services at most, and so shows neither the cores that those questions took, nor failovers for links. The run gets 100 servers of 7 cores, three machines for etcd, and ten for clients.

It ran once, on a `quick` build of the two commits that end at 7342fc0c, before their last rebase, with the same load. **The fleet did not jam, but the promise of 3 s failed.** It took 171 core-hours.
Hosts withheld 15% of the servers' time. Sixteen servers lost 30 to 56%, and two clients' machines up to 58%.

**One `apply` placed all 10,000.** They were there within about two minutes, and 9,971 protected after about four. Of the decisions that we looked at, the longest took 1.4 s. Each control daemon had lost its member of etcd once by then, and we don't know why.
The controller logged 21,000 fresh starts of services, some of them in decisions that it made again, and twice let none go live for over half a minute. Three services were still starting, and got no load.

**With no load,** 47 services a second failed over for their links just after the start, and 67 were handed over. So the rule that loss must last has not ended that.

**130 nodes were lost** at once, with the controller and a member of etcd, 45 s into a load of 90. No answer of 1.4 million was wrong, no client was reset, and every request was answered.

| The longest wait of each service, ms | Services | Median | 9 in 10 | 99 in 100 | Worst | Over 3 s |
|---|---|---|---|---|---|---|
| in the 19 s before the loss | 9,997 | 37 | 747 | 3,197 | 8,034 | 136 |
| from the loss on | 9,997 | 114 | 1,485 | 44,300 | 107,036 | 704 |
| the same, without those that began on the sixteen servers, or had the most robbed gateway | 5,580 | 67 | 582 | 1,745 | 5,247 | 8 |
| of those, the ones that lost their primary | 699 | 77 | 1,038 | 2,871 | 4,835 | 5 |

Those groups were chosen afterwards. With one request a second, many clients miss their service's failover.

- **66 services waited over a minute.** Each had one replica in the lost rack, and another on the one server that lost 56% of its time. They answered again only after the load had ended, so that machine's collapse did last as long as the load.
- **One gateway's host withheld 58%,** and over half of its clients waited over 3 s, and one in ten 41 s. The clients had no other gateway. Those of eight others had medians of 0.1 s.
- The gateways sent 6 MB/s before the loss, and 9.5 after it. The median server kept 28% of its cores idle, where it had had 52%. No tunnel dropped more than four packets.
- Of the last 20,000 events, which cover the 100 s from 4 s after the loss, 96 were failovers for links, and 5,855 handovers, a third of them for cores. `status` called 9,992 protected two minutes after the loss.

**60 nodes were then drained** under the same load, within about 90 s. **We lost the clients' records:** they were too large for one fetch from all machines, and we gave the machines back before reading its answer.
All ten loads reported violations. We can't say that those were only stalls, so the drain shows nothing about answers, resets or waits.

**Open.** Waits on robbed machines, failovers for links at rest, the fresh starts during a large `apply`, and the drain's figures.
