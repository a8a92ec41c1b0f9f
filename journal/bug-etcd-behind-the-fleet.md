# A wiped or restored etcd cut services off, deleted their copies and gave their addresses away

- **Showed.** After a restore, a service that had moved since got no traffic. One whose backups had moved lost both of them. `stop` said "is stopped", and did nothing. After a wipe, the next `run` took a running service's address.
- **Cause.** Nothing compared etcd with the fleet. Gateways took older routes. The controller changed the old record until its generation passed the true one. Free addresses came from etcd alone.
- **Fix.** Each report says which record its node holds: name, address, generation and revision. A node is never ahead of etcd unless etcd went back, so a service on which one of its holders is ahead, or any two nodes are, is left alone: no move, change or removal. Its name and address stay taken. Commands see it as its nodes have it, and `status` says what to do. A gateway's routes only go forward, and an address stays with its service until that is removed. A gateway tells etcd the addresses that it routes and etcd lacks, and `run` picks none of them. A node drops a gateway only if it was forgotten or revoked. A control daemon that sees etcd go back, or starts and finds services, decides nothing for five seconds, in which nodes report afresh. `understudy reclaim` writes the records back, each on the word of two nodes.
- **Test.** `lost_etcd::*`
- **Cost.** About 80 bytes in each replica's report. Those five seconds, after each start of a control daemon; repairs wait eight in any case. A holder that lies can stop changes to its own service until it is revoked.
- **Left.** [One case](bug-address-of-an-unheard-service.md) in which `run` still picks an address that is in use.
