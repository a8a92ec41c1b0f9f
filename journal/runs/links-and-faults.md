# Each kind of link with each kind of fault
Area: Independent checks

**In short.** One-way cuts, lost large packets and heavy loss.

Heartbeats had [hidden two faults](../bugs/lossy-way-to-the-primary.md) of the way to the gateways, so every link was tried with each of them once they were mended. None cost more than 1.2 s.

Redis echoed requests of 20, 2,000 and 30,000 bytes on seven connections, about 50 a second on each. There were three nodes and two gateways, on three cores.
Each fault was a firewall's rule that lasted 7 s, and was tried once. The figures are the longest wait in seconds. "Out" is from the first named to the second.

| Between | Cut, out | Cut, back | Over 1,400 bytes lost, out | The same, back | A quarter lost, both ways |
|---|---|---|---|---|---|
| the primary and one backup | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| the primary and both backups | 0.5, failover | 0.5, failover | 0.0 | 0.0 | 0.2, failover |
| the backups | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| the primary and one gateway | 0.3 | 0.2 | 0.7 | 0.7 | 0.3 |
| the primary and both gateways | 0.3 | 0.4 | 0.8 | 0.7 | 0.4 |
| a backup and both gateways | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| all nodes and one gateway | 0.3 | 0.2 | 0.6 | 0.3 | 1.2 |
