# What the fixes of the bugs cost, all together

The fixes add checks to the path of every answer: a commit's position in each message to a gateway, checksums of base files, and the age of each packet.
**They cost 8% of CPU. On a machine that was nearly full before, that more than doubles p99, and a drain now passes 3 s.** Each bug's own file says what it costs in availability and in formats.

803c1e8 and de5a490 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and a quiet host. Its disk flushed in 0.2 to 0.3 ms.

| | 803c1e8 | de5a490 |
|---|---|---|
| Worst service's p99, ms | 33, 22, 22 | 49, 98, 59 |
| Cores a service | 0.76, 0.78, 0.73 | 0.81, 0.82, 0.83 |
| Longest wait when a node is killed, s | 0.9, 1.0, 0.5 | 1.3, 1.0, 1.1 |
| When it is drained, s | 2.4, 0.9, 0.4 | 4.0, 4.3, 3.1 |
| After a power cut: a threaded server, s | 3.6, 3.1, 2.9 | 3.0, 2.7, 2.8 |
| Redis | 4.9, 3.8, 4.0 | 4.4, 3.7, 3.9 |
| A forking server | 9.1, 8.5, 8.8 | 6.4, 5.9, 6.1 |

The first four rows are a full machine's, from `understudy bench machine --test steady,kill,drain`. In the last three, three services of 200 MB under 4,000 requests a second
share eight cores, all their machines lose power for 15 s, and a wait counts from its return. Those waits, and the drain's, are [an open bug](bug-backlog-after-outage.md).

Most of the growth is in the programs' own processes, where our kernel runs: from 54-59 µs for a request to 65-68. Which fix takes that has not been measured.
In the drains no connection was silent for over 0.6 s, so their waits are a backlog.

## Earlier series

803c1e8 and 41b8ee9 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and nothing else to do. Its disk flushed in 0.2 to 0.4 ms.

| | 803c1e8 | 41b8ee9 |
|---|---|---|
| Worst service's p99, ms | 42, 75, 80 | 16, 84, 63 |
| Cores a service | 0.78, 0.78, 0.74 | 0.71, 0.84, 0.80 |
| Longest wait when a node is killed, s | 1.0, 1.3, 0.5 | 0.5, 1.4, 0.7 |
| When it is drained, s | 0.4, 1.3, 0.4 | 0.3, 2.6, 0.8 |
| After a power cut: a threaded server, s | 2.9, 2.3, 3.4 | 4.0, 3.4, 3.3 |
| Redis | 4.2, 3.2, 4.7 | 6.2, 4.3, 4.3 |
| A forking server | 8.8, 7.4, 9.7 | 12.1, 8.8, 8.8 |

The ranges overlap in every row. The drain's and the power cut's lean the wrong way, by up to a second in the median, and three runs can't tell whether that is real.

Since then, messages to gateways are sealed and the log has a new layout. A second series, on a quieter host, does show a cost:

| | 803c1e8 | e51e545 |
|---|---|---|
| Worst service's p99, ms | 17, 19, 21 | 23, 22, 51 |
| Cores a service | 0.72, 0.74, 0.73 | 0.75, 0.76, 0.82 |
| Longest wait when a node is killed, s | 0.5, 0.9, 0.8 | 0.8, 1.0, 1.0 |

A third series, for the later fixes, met a crowded host and shows little. In five of its six runs the cores waited 4 to 199 s for the host, and two of 646452a's ran into their time limit.

| | 803c1e8 | 646452a |
|---|---|---|
| The cores' wait for the host, s | 1, 50, 20 | 199, 23, 4 |
| Worst service's p99, ms | 18, 165, 153 | 1,860, 427, 69 |
| Cores a service | 0.74, 0.91, 0.81 | 0.87, 0.93, 0.81 |
| Longest wait when a node is killed, s | 0.7, 3.9, 3.9 | 4.6, 0.4, 0.5 |
| When it is drained, s | 2.3, 40, 26 | 60, 31, cut short |
