# Watching a fleet without writing to etcd
Area: Operating and security

- **Problem.** Latency and throughput change all the time, and etcd should not.
- **Choice.** Keep counters on the nodes, ask for them only while someone looks, and find events by comparing two looks.
- **Result.** A steady fleet writes nothing. Two changes within 200 ms are seen as one.

Reports in etcd change with events and never with load, which is what keeps a steady fleet from writing
anything. Latency and throughput change all the time.

**Counters stay on the nodes.** Prometheus scrapes them there. For `top` and the page, a control daemon asks every node,
only while somebody is looking and at most once a second, and subtracts the last reading. A replica's counters can be a
quarter of a second old, which would be a large error in a one-second rate, so each reading carries its own age.

**Events are differences** between two looks at the fleet, found by each control daemon for itself. Having replicas
publish events would need a queue in etcd, with rules for its size and for nodes that die. The price is that two changes
within 200 ms are seen as one, and that a restarted daemon has only its log. One thing can't be told from outside: a node
that hands over and then stops looks just like one that crashed. So a primary reports how it got its term.

**A role for Prometheus.** Scraping with an operator's certificate would let the monitoring machine run programs and read
every service's files. An open port for metrics would list the services to anyone. A `monitor` gets the counting
calls on the ports that already exist.

**The page's secret is in its path,** and not in a cookie, because a browser sends a cookie for 127.0.0.1 to every port there.

**At size.** With a made-up overview of 300 nodes and 2,400 services (1.4 MB), redrawing the page took 85-174 ms on a
machine whose load average was about 180. It draws 100 rows at a time, those in trouble first.
