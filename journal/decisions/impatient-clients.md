# Clients that give up, slow machines and uneven links in the lab
Area: Testing

**Problem.** The worst faults of release 0.3 needed clients that time out and reconnect, or a machine that is slow and not dead. The lab's load never reconnected, and `dev fault` had only clean faults, so every such bug was found with tools from outside.

**Choice.** `--impatient` in `load`, `campaign`, `bench machine` and `scripts/fleet`; `dev fault slow` and `dev fault delay`.

## What an answer must be once requests are given up

- A write that was given up may take effect once, at any later time, or never. It excuses nothing else: a confirmed write that is missing is still a lost update.
- One that replaces a newer write is counted (`late_writes`), and is no violation of the load's. A server with threads does that on Linux too, so only a test that knows its server can demand zero.
- Each request that was given up excuses one missing number in `dispatch`'s chain. Neighbouring answers must still be linked, and clocks must go forward across a gap.
- A request that was given up counts as having waited until its client next got an answer. Leaving it out was rejected: no wait could then pass the timeout, and a service that is down would look quick.
  Asking it again on the new connection was rejected too, since a repeated write has two right answers.

## Taking a machine's CPU

| Way | Why not, or why |
|---|---|
| A real-time loop on its cores | The machines of a local cluster share their cores, so all would be slow. |
| `cpu.max` | It takes nothing from a machine that uses less than the quota, while a host's pauses delay an idle one too. |
| Freezing its group for a share of every 20 ms | **Chosen.** It strikes one machine, at any load. The time shows neither as stolen nor as a wait for a core, so the product sees only that it is late. |

The freezing process and `pause` both write `cgroup.freeze`. It holds the cluster's lock, shared, while it has the machine frozen, so `pause` and `heal` never meet it halfway. Several such processes keep one beat, or their shared locks would overlap for ever and starve a command.

`delay` is the campaign's relay, in a process of its own.

## `scripts/fleet`

It moved the gateway's device into the clients' namespace, which the gateway had come to take for a fault, so `status` called every service unreachable. The clients now have a veth pair of their own.
No test ran the script. `fleet_script::*` now takes it through a lost rack, with namespaces for machines.

## What went wrong in the tests

- The campaign's test first had a timeout of 100 ms. It broke `stall` once in 17 runs, at a load average of 120: for 3.4 s no handshake and request fitted into 100 ms. That run is kept, and judges every other promise. A second has the usual 1 s, and judges all.
- The second failed twice in 15 runs, at a load average of over 200. After a power cut, `status` said to bring a node back "or see `understudy recover`" while that node was starting. The round took that for a hold for good, and ended before the service was back. It now waits until such a hold has lasted 6 s.
