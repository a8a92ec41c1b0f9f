# Testing zombies: catch the primary at the system call
Area: Testing

- **Problem.** A primary that is paused at random nearly always wakes with nothing to send, so a test would pass with no fence.
- **Choice.** Trace it until it enters the call that sends answers, and pause it there.
- **Result.** All three tests fail at once when the fence is switched off.

Pausing a primary at a random moment rarely proves anything. It nearly always wakes with nothing committed to
send, so a test would pass with no fence at all.

**Considered.** Queueing its datagrams in the network tests a slow link, and not a stalled process. A hook in the
replica would test a build that nobody runs.

**Chosen.** The test traces the real supervisor with `ptrace` until it enters the call that sends a datagram of answers, and pauses
the machine there, past every check that a primary could make on itself. After the takeover it lets the call go on. A capture at the
gateway must show the datagram arriving, and one at the clients must show no segment from before the takeover. A third test
leaves such datagrams in the socket of a paused gateway, which then never hears of the new term.

**Can they fail?** With the deliberate bug `gateway-ignores-terms` all three did, on the first run. With `early-ack`, so did both
tests that pause the two backups.

## An old packet after the wake: whose was it?

**Symptom.** At a load average of 335, two of the tests saw a bare ACK, 12 KB behind what the client had seen, arrive after the wake.

**The wrong guess** was that the primary had sent unconfirmed packets again after giving a gateway up. It does do that,
but in the reproduction the first copy was as late as the second.

**Cause.** Tracing had slowed the victim so much that it was replaced, and knew it, before it was caught. Both logs
show that. So the test held up the *new* primary's output. In the gateway's test, slowing the tracer reproduced it at once, and a trace in the gateway
showed the packet: of the latest term, from the new primary, 4 s in the paused gateway's socket, and let out under a fresh lease. For Redis the caught
process was a backup by then, and most likely relaying. Beside busy loops a backup was caught again, but that packet was not reproduced.

**No fence failed,** and TCP allows a late packet, so the system is unchanged. The tests now look in the logs for a successor, while they trace and once more after
pausing the gateway. If there is one they let go and catch that one. What they assert is the same.

## One connection silent for 5 s while others are answered

**Symptom.** Once, at a load average of 120, `a_woken_dispatch_*` failed so. The suspects were the gateway's replay and a client's backoff.

**Cause, as far as it was reproduced.** The program was short of CPU. With 28 busy loops on the test's four cores, 3 runs of 8 failed alike, with silences of 3.2 to 4.6 s. With 14 loops or fewer, none of 16 did.
In the three silent connections that were read in a capture at the clients, requests went on being acknowledged, and only the answers were missing. `dispatch` answers all that one connection has
before it turns to the next, so when it falls behind, each connection is silent for a whole round. In those runs, as in the first, the service was reported as overloaded.

`stall` does not hold on a machine that is out of CPU, so neither the system nor the test has changed.
