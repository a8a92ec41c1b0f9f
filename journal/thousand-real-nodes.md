# A thousand real nodes

- **The question.** [Mock nodes](thousand-nodes.md) host nothing, send no heartbeat and copy in no time. Do 1,000 real nodes with 10,000 services start, lose 125 at once and drain 60, with no wrong answer, no reset and no wait over 3 s?
- **The smallest cluster for that.** On one machine, 20 nodes with 200 services of 1 MB took 7.2 GB at rest and 10.1 under load, with 6,600 threads. At rest they used a third of a core.
  Their first connections, all at once, filled four shared cores for 16 s. So a server of 8 cores gets 25 nodes, and 40 servers are needed. Three more machines have etcd, and five the clients.
