# Runs

Part of [the journal](../README.md). `scripts/journal-index` writes this page.

## Independent checks

- [An independent check of the archive, by a model](check-archive.md)
- [An independent check of moving by waits](check-of-moves.md)
- [An independent check of the second site](check-of-the-second-site.md)
- [Independent checks of release 0.4, and of the first fixes after it](checks-after-0.4.md)
- [An independent check before the release](checks-before-the-release.md)
- [An independent check of the parity, voting from the log, and changed lines](checks-of-0.4-disks.md)
- [The checks of the fixes for known losses](checks-of-0.4-losses.md)
- [The promises of 0.4, checked from outside](checks-of-0.4-promises.md)
- [An independent check of quick failovers, backups and rollouts](checks-of-backups-and-rollouts.md)
- [An independent check of cold copies, merged starts and the whole machine, by a model](checks-of-cold-copies-and-the-machine.md)
- [An independent check of kept copies and repairs](checks-of-kept-copies.md)
- [An independent check of moving in, reloads and freeing](checks-of-moving-in.md)
- [Independent checks of lost racks, clients and upgrades](checks-of-racks-and-upgrades.md)
- [An independent check of the faster paths, five replicas and 32-bit programs](checks-of-the-faster-paths.md)
- [An independent check of the manual, and a run of the conformance suites](checks-of-the-manual.md)
- [An independent check of the third design](checks-of-the-third-design.md)
- [An independent check of timestamps and the last fixes of losses](checks-of-timestamps.md)
- [An independent check of wide mappings](checks-of-wide-mappings.md)
- [Checks of earlier builds](earlier-checks.md)
- [Did the eased tests hide faults?](eased-tests.md)
- [Trying it as a newcomer](first-use.md)
- [Each kind of link with each kind of fault](links-and-faults.md)
- [Packets "far outside their stream" were an earlier connection's](port-reuse-in-a-check.md)
- [The promises, checked from outside](promise-checks.md)

## Many machines

- [Eight machines at the reference load](eight-machines.md)
- [Forty machines, and a rack lost](forty-machines.md)
- [A rack of five at peak](rack-at-peak.md)
- [300 nodes and 2,400 services](scale.md)
- [On separate virtual machines](separate-machines.md)
- [A thousand mock nodes](thousand-nodes.md)
- [A thousand real nodes](thousand-real-nodes.md)
- [Three hundred machines](three-hundred-machines.md)
- [Twelve machines, against release 0.3](twelve-machines.md)

## Measurements

- [The baseline](baseline.md)
- [What the fixes since e60a440 cost](cost-of-the-fixes.md)
- [Figures of earlier builds](earlier-figures.md)
- [Figures from bf39552 to 441d8a6d](figures-before-0.4.md)
- [Release 0.4 beside 0.3](figures-of-0.4.md)
- [Where a failover's time goes on a full machine](stall-timelines.md)
- [What is left of a failover's stall](stalls-at-peak.md)
- [The stalls of over 3 s that the first release was known to have](stalls-seen.md)
- [Tomcat, and two servers that nothing was tuned for](stock-servers.md)
- [What a full machine waits for](what-a-full-machine-waits-for.md)
- [Where the time goes](where-the-time-goes.md)

## Tests and upkeep

- [Changed and deleted tests](changed-tests.md)
- [Long runs of the campaign, the simulator and the soak](long-runs.md)
- [The package, under systemd](packaged.md)
- [The cluster tests on two cores](two-cores.md)
- [Fixes that were begun, and leads](unfinished-fixes.md)
- [What the redesigns had left unused](unused-code.md)

## Other

- [A second check of moves, and what a slow machine's neighbours can carry](second-check-of-moves.md)
