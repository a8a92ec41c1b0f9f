# The gateway's own work
Area: Failover

- **Problem.** On a full machine, half of a forwarding thread's time was its own code, and half Linux's. The replay buffer was a tree, each answer had an allocation, and a busy thread sent twice a millisecond.
- **Choice.** Keep the replay buffer in a ring (`gateway/src/ring.rs`). Leave the rest as it was.
- **Result.** Trees and queues fell from 9.4% of the thread's samples to 6.4%, which is about 1.5 µs a request. That is one profile of each, from builds that differ elsewhere too, and less than runs differ.

## Each change by itself

`understudy bench machine --heap 20M --rate 2000 --duration 5s`, on eight cores of a machine whose other cores were building. One executable with the ring ran all four in turn, twice.
`bench gateways` was not run.

| | Gateways, µs a request | p99 of all services, ms |
|---|---|---|
| as it is | 50.3, 50.0 | 58, 86 |
| a train's answers in one buffer | 52.5, 50.7 | 51, 52 |
| that, and a send to the primaries only every second turn | 52.6, 49.2 | 40, 116 |
| that buffer, and turns of 1 ms | 46.7, 46.7 | 48, 47 |

- **One buffer gains nothing.** All allocation is 2% of the samples, and a shared buffer adds a counter.
- **Fewer sends gain nothing.** So what longer turns save is probably the wake-up and its cold caches.
- **Turns of 1 ms** save 4 to 5 µs, which is a little over 1% of the machine. They add up to 0.5 ms in each direction, and would begin at half the load. These runs can't tell p99s apart, so it is not taken.
  It is worth trying where gateways' cores are short, and only above about eight arrivals a turn.

The history has all three, in the commit "Try one buffer for a train, and fewer sends".

## What is left

The profile is flat: no function of ours has over 2.3%. Linux's half is the TUN device, the bridge, UDP and the client's own TCP, which only another way to the clients, such as AF_XDP, would shorten.

A ring that left its gaps would grow with all that comes while one segment stays, which may be for 150 s. So it closes them once they are half of it.
