# What one client can make us keep
Area: Failover

- **Problem.** 8,200 SYNs kept clients out for minutes, one-byte segments grew a primary to 3 GB, and 20 Mbit/s on one connection stalled other services for 25 s.
- **Choice.** SYN cookies that are good only once; early segments counted at their real size; a replay list with no scans and a share for each flow.
- **Result.** Under each of those floods, with a failover after it, no client waited over 0.36 s, and new ones got in. The image stayed at 38 MB.

**Cookies** had been ruled out because gateways replay whole connections, and a replayed ACK would open one again.

| Option, by reasoning | |
|---|---|
| Evict the oldest half-open connection | Resets a client that has had its SYN-ACK. |
| Linux's cookies, good for a minute | TIME-WAIT doesn't remember a connection that we reset, so a replay would run its requests twice. An outage would outlast the minute. |
| Cookies for every handshake | Every connection would need a record that it was spent. |
| **Cookies beyond 1,024 half-open, each noted when spent** | Calm times cost nothing. The notes are bounded: after 16,384 a new generation begins, and the one before last is void. |

Three things follow from held output. A cookie's two minutes start at its release, and again at a takeover. Cookies go on for 10 s after there is room,
or a repeated SYN would get a second number. And while any are about, an unknown segment for a listening port gets no reset, since it may have overtaken the first.
As on Linux, a client whose last ACK is lost, and which waits for the server to speak, waits for good; after a failover the gateway's replay [brings that ACK](../bugs/crowd-is-never-greeted.md).

**Early segments** were counted by their payload. Each now counts 256 bytes more, all together may take 32 MB, and beyond that a connection keeps four.
Joining neighbours instead would not have helped: the attacker leaves gaps. A queue also gives back its room once it is mostly empty.

**The replay list** searched a flow's segments for each new one. They are now kept in order, 4,096 at most for a flow. Once half of a service's room is taken,
a flow gets only its share, so one can't push out what others sent. A small packet counts as 1 kB, which bounds the work of a replay too.

One or two runs of each flood, on four busy cores: 8,200 SYNs, 1.5 million stray segments at 60,000 a second, and 11 million early ones at 170,000 a second.
