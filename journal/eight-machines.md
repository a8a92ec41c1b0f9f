# Eight machines at the reference load

- **The question.** One machine can't show what a real network does to short rounds, large packets in fragments and detection in 50 ms. Does full density hold over one, through a drain and the loss of a rack?
- **The smallest cluster for that.** Eight servers of 8 cores, each a rack, so that a loss moves an eighth of the work. Each has five threaded services of 200 MB at a bursty 4,000 a second. Four more machines have the clients and their gateways.
