# AF_XDP on the clients' side
Area: Failover

- **Problem.** A gateway read and wrote its TUN device once for each packet, and Linux routed each of them. It took 27 µs a request on a full machine, and its core should carry three times 7ba0775's requests.
- **Choice.** Rings as a shortcut for known clients' TCP segments, and for short datagrams to primaries. All else stays with Linux, and so does everything on a machine with a firewall.
- **Result.** 15% less CPU by itself. [Gathering](gathering.md) and [blocks](blocks.md) gave more.

All figures are from virtual cables in one AMD guest, whose other cores were building. That makes everything about 1.4 times dearer. **No real card was tried.**

## What could be saved

Before, with two services, of a forwarding thread's samples: sleeping and waking 20%, our code 21%, sends to primaries 19%, reads of the device 7%, and writes 32%.
Two thirds of a write were the client's own TCP, which in a local cluster runs inside the gateway's call. So rings could save the reads, a fifth of the writes and a third of the sends: about 20%.

`bench machine --services 3 --cores 3 --rate 3000 --heap 8M --duration 4s`, one run of each with one executable:

| | Gateways, µs a request | Primaries |
|---|---|---|
| TUN | 51.3 | 89.6 |
| rings for clients | 45.6 | 90.5 |
| **and for datagrams to primaries** | **43.6**, and 45.6 under the profiler | 88.5 |
| that, with the program in the driver | 44.1 | 91.4 |

The last row is one flag in `xdp/src/bpf.rs`. It gains nothing on `veth`. On a real card it should, but many drivers drop their link to attach a program, and so would for each crash of a gateway.
The price of running after the driver is that Linux copies those of the card's other packets that lack room before them.

## The design, and what it rules out

| Question | Choice | Otherwise |
|---|---|---|
| Which frames are taken? | TCP from a client that has been answered, to a service, with the card's own hardware address | Taking the whole network would pass over `rp_filter`, let forged floods fill the rings, and take frames that a switch floods for a dead gateway. |
| Next hops | Linux is asked for the route in both directions, and for the neighbour. One that has gone stale is not used, so that Linux checks it | Answering to the frame's source needs no netlink, and is wrong wherever routes are not symmetric. |
| Firewalls, shaping, IPsec, rules | Any of them turns the shortcut off | An upgrade would silently open a firewall. |
| Segments that Linux has joined | They come through the ring in pieces, and are cut there | Leaving them to the TUN device would let a short segment, or a reset, overtake them. |
| Long answers | From four segments on they take the TUN device, and so does their connection for 0.1 s | A ring has no offloads. |
| The fence | Sockets copy, so Linux takes frames only within our call. The clock is read just before it. A frame that has expired, or that the card refuses, is overwritten with an empty one | Without copies, a card could send an old term's frame at any later time, and a new term would have to wait for completions. |
| A library | `netlink-packet-core`; the sockets and the program are ours | `xdp` 0.8 can't share frames among threads or take a packet in pieces. `xsk-rs` needs libxdp, `xdpilone` has a licence that we can't take, and `aya` needs another compiler for the program. |

A paused gateway can now have 32 admitted frames in hand, where it had one write of up to 64 kB.

A ring doesn't say whether a checksum is still to be made. We take it to be so when the field holds the sum of the pseudo-header.
So a segment that is damaged past its link's CRC now also passes if its true checksum happened to be that sum: once in 65,536.

**Wrong guess:** that the TUN device was the larger part. A bare probe had shown rings at half its cost, but there the far end dropped frames unread.

## Overload

One gateway, with all else on four cores, got about 800,000 datagrams a second for one service, for 5 s. Each drew a refusal. Beside that, Redis had 2,000 requests a second from a known client.
With the TUN device alone its longest wait was 7.7 s, in one run: its segments were lost with the flood's. With rings they have a queue of their own, and it was 0.54 and 0.90 s.
In the next two seconds it was still 0.35 s with rings. No answer was wrong. What is left is probably the refusals' queue in the tunnel's socket, which a thread's services share.

Both guesses held. With 1.5 million datagrams a second for 5 s, beside 2,000 requests a second to another service, in one run each:

| The longest wait, ms | TUN | rings |
|---|---|---|
| as it was | 12,689 | 965 |
| datagrams have their own queue in the device, read when the tunnel's is empty (a test build) | 1,062 | 1,618 |
| and a service sends at most 1,000 refusals a second, as Linux does | 33 | 67 |

Dropping datagrams just after reading them was not built: it would only raise the rate at which the queue overflows. A flood of TCP segments still shares the device's queue with real ones, and a service that answers each datagram still fills the tunnel's.

## What is left

With rings, gathering and blocks, and two services:

| Share of the thread | |
|---|---|
| the client's TCP, of which two fifths are waking the client | 25% |
| the switch, and the other receivers' IP and UDP | 23% |
| the gateway's own kernel, sleeping included | 16% |
| our code, in which no function passes 2%, and all allocation is 6% | 36% |

So half of what the benchmarks count as the gateway's would be other machines' work in a fleet. The receiving work of a real card is missing from them in turn.
