# An independent check of cold copies, merged starts and the whole machine, by a model
Area: Independent checks

**In short.** No lost write; filters see clock readings that Linux hides from them.

All ran on four cores of a machine whose load was 40 to 160. No lost write, early output or panic was seen.

## Cold copies

Three threads increment their own words of the same pages, one of them partly by `read` from a pipe. The program forks, protects, discards and moves pages meanwhile, and its children write
their copies and a shared mapping. A weighted sum of each heap must equal the count of its writes.

| | Runs | Result |
|---|---|---|
| `sandbox` with drawn plans, half of them restored every 300 ms | 12, of 6 s | every sum right |
| 240 MB on nodes that offer 420, so with real sweeps; kills and handovers at random moments | 3, with 11 faults | the same, and `status` counted no difference |
| 32 MB in a cluster with drawn plans | 1, with 4 faults | the same |

No failover was aimed at a step of a sweep, and no sweep was shown to meet a wide mapping.

## Merged starts

A program rewrites 150 MB and never listens. Each line of its log names the random word of the line before, so a line that was released and then forgotten would break the chain.
Its 95 lines were whole, live and afterwards, through a kill, an isolation, `drain`, `maintain`, `export`, `update`, `restart` and `stop`. `exec` took 1.3 s, `cp` 0.6 s, and `update` 4.5 s.

## A forking server with impatient clients

It had once stayed down for 40 s after a kill, with no baseline. With 700 clients that give up after 1 s, the builds took turns:

| Build | Seconds until it was well again |
|---|---|
| Before cold copies, release | 0, 1, 0, **21**, **over 3**, 0 |
| With cold copies, release | 2, 1, **13**, 0, 1, 2 |
| With timestamps and filters too, development; on calmer cores | 0, 0, 0 |

So the fault is older, and comes with crowded cores. Once the clients have given up, their new connections keep the server behind. So few runs can't show a small change in how often that happens.

## The machine

New programs ran on Linux, in `sandbox`, and with `--restore-every call`: 29 cases of filters, 27 of asynchronous I/O, 20 of UDP, and one of handles. Restores changed no result.
Patched call sites and remembered verdicts got round no filter. Two copies of a service gave one inode's number to two files, and each found the other's handle stale.
All 869 files of `/proc` and `/sys` were opened, and each setting was given nine odd values.

| Found | |
|---|---|
| A send failed with `ENETUNREACH` if a control message named a source of the other family. Linux and 0.3 ignore that | Mended: `a_source_of_the_other_family_is_ignored` |
| A filter judges readings of the clock that Linux's vDSO answers with no call: `clock_getres`, and `clock_gettime` in a 32-bit program. A list that lacks them kills the program | [Mended](../bugs/filtered-clocks-and-udp-corners.md) |
| A queued error comes without the reports of `IP_PKTINFO` and `IP_RECVTTL`, `MSG_TRUNC` gives its whole length, and none is queued for a datagram of over 65,507 bytes | [Mended](../bugs/filtered-clocks-and-udp-corners.md), but for the last |
| Control messages don't apply to a corked datagram, `IPV6_HOPLIMIT` applies to IPv4 too, and a TTL of 0 or an unknown interface is not refused | [Mended](../bugs/filtered-clocks-and-udp-corners.md) |

What a node of 0.3 makes of the new state was judged only by reading.
