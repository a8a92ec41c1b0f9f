# What a packet costs a gateway
Area: Failover

- **Problem.** A gateway had one thread, and moved each packet with its own calls. One connection carried 70-89 MB/s, and gateways were a large part of a request's cost.
- **Choice.** A thread for each share of the services, trains of datagrams and large segments at the devices, idle ACKs that wait for company, and turns by the clock when busy.
- **Result.** One connection carries 132-135 MB/s, and a busy gateway takes a tenth to a quarter less CPU. **The aim of three times as many requests for each core is missed.**

All figures are from a virtual machine whose cores were shared with builds, which makes each call two or three times dearer. The earlier version is d2666eb, a release build; the later is an optimized build with checks on.

| | before | after |
|---|---|---|
| one connection up, down, for 20 s; a whole cluster on four cores | 78, 70 MB/s | 132, 135 MB/s |
| `bench gateways`, requests: packets a second for each core | 104,000-113,000 | 81,000-96,000 |
| the same, pings | 143,000-149,000 | 155,000-180,000 |
| six Redis services at 4,000 a second: µs of gateway for a request | 37 | 31-33 |
| the same at 500 a second | 143 | 129-141 |

**Wrong guess:** that the calls were the cost. Two thirds of a gateway's time is in the one write to the TUN device for each answer, and most of that is the *client's* kernel:
in a local cluster the switch, the client's TCP and the waking of its thread all run inside that call. Answers to different connections can't share it. Reading takes 5% and the tunnel
a few. So `sendmmsg`, `recvmmsg` and `io_uring`, which save only the entry into Linux, were left out. With a real network card the gateway would not pay for the client; that was not measured.

**Large segments only at the device.** Carrying them through the tunnel would need fragments, and one lost datagram would lose 64 kB. The gateway cuts up what it reads, and joins what it writes.
Datagrams are padded to one length so that Linux takes 45 as one. TCP itself is cheap (`cargo bench -p tcp`): 1.5 µs and 364 bytes of records for a 300-byte request and its answer, and
0.19 ms to send a megabyte or 0.29 to receive one. What limits a transfer now is the primary's thread, which was 80-90% busy, while the gateway's was 20-30%.

**Threads** share nothing but the nodes' keys. Two four-line BPF programs steer packets by the last byte of the service's address; without `CAP_BPF` threads hand packets over.
Locks for each service were the other way, but then each service's batch would be split among the threads. How it scales with cores was not measured.

**Idle ACKs.** At 500 requests a second on 64 connections, each answer draws a bare ACK from the client's timer, which was a datagram and a wake-up of the primary. It now goes with the
next request: a gateway that read 3,800 packets a second sent 2,000 datagrams.

**Turns by the clock.** The first try slept up to 250, 500 or 1,000 µs and then waited for packets as before. It woke twice for many turns, and saved nothing: 118, 113 and 92 µs a request against 105.
Now a busy thread only sleeps, for 500 µs. With two services at 8,000 a second that took 31 µs a request against 40-42 for the one-threaded gateway, and 0.18 context switches against 0.5. It adds up to 1 ms to a
request, which a client that waits for each answer would feel, so it has since been limited to a thread with three busy services or more.

## Measured again, on release builds

| `bench gateways --gateways 1 --services 8`, 20 s, side by side | packets a second for each core |
|---|---|
| d2666eb | 87,800, 87,600, 89,200 |
| after the changes below | 106,400, 108,700, 113,800 |

That is 1.24 times, and not three. In a profile, 41% of the gateway's time was the switch and the client's kernel, inside its writes. That alone is more than a third of what d2666eb takes in all.
Its own kernel had 36%, and our code 22%, in which no function passed 2%. Getting to three would take a way round Linux's forwarding, such as XDP, and clients on other machines to show it.

Small changes, which together took the gateways of a full machine from 30.6 and 29.4 µs a request to 29.2 and 28.0 at 4,000 a second, and from 109 and 106 to 106 and 103 at 500:
a quicker keyed hash, plain writes for lone packets, no search for local sockets, and idle ACKs that wait 10 to 20 ms for company. The last also woke primaries 3 to 5% less often.
Later, and not measured apart: an epoch's packets share allocations, a full train leaves at once, and the ACK of an unread request waits up to 20 ms. On an overloaded machine, such ACKs had been one packet in eight.

| Turn, on a full machine with disks in memory; two runs of 10 s | none | 500 µs | 1 ms |
|---|---|---|---|
| gateways' µs a request, at 500 a second | 113, 112 | 106, 103 | 88, 84 |
| p50 there, ms | 2.1, 2.1 | 2.9, 2.6 | 3.4, 3.2 |
| gateways' µs a request, at 4,000 a second | 36, 34 | 29, 28 | 26, 26 |

So half a millisecond buys 3 to 6 µs of a request's 220, and the turn was left as it was.

**One connection** carried 133 MB/s down and 169 up in its best run, and 103-119 and 117-149 in three more, all beside other benchmarks. **The aim of 200 is missed.** The primary's thread is still the limit:
on the way down, a third of it is the links to the backups, a sixth the records of the socket's buffer, and a sixth the tunnel.

**Unexplained.** In one run with the machine's load average at 250, four fault tests failed on stalls of 4 to 16 s, with no wrong answer or reset.
They had turns by the clock for any number of services. Two of them passed with the same build a few minutes later, and all four with the present one. Lack of CPU is likely, but not shown.
