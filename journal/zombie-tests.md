# Testing zombies: catch the primary at the system call

**Problem.** Pausing a primary at a random moment rarely proves anything. It nearly always wakes with nothing committed to
send, so a test would pass with no fence at all.

**Considered.** Queueing its datagrams in the network tests a slow link, and not a stalled process. A hook in the
replica would test a build that nobody runs.

**Chosen.** The test traces the real supervisor with `ptrace` until it enters the call that sends a datagram of answers, and pauses
the machine there, past every check that a primary could make on itself. After the takeover it lets the call go on. A capture at the
gateway must show the datagram arriving, and one at the clients must show no segment from before the takeover. A third test
leaves such datagrams in the socket of a paused gateway, which then never hears of the new term.

**Can they fail?** With the deliberate bug `gateway-ignores-terms` all three did, on the first run. With `early-ack`, so did both
tests that pause the two backups.
