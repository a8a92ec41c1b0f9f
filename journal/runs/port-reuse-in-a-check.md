# Packets "far outside their stream" were an earlier connection's
Area: Independent checks

**In short.** They were late repeats of an earlier connection on the same port.

**The problem.** At a5222ff, one run of the check from outside found three packets to one port that lay far outside their stream, beside a starved gateway. Every answer was right.
Four repeats showed nothing. If the packets were the new connection's, a stream had changed.

**The guess.** The judge keeps one stream for each port, and starts afresh at a SYN. A starved gateway delivers repeats late, so a closed connection's could come after the next SYN from its port.

**The trial.** An independent check by a model ran that scenario with the client's ports narrowed to 121, and kept the capture. The finding came at once, 22 times.
A second reader of the capture then gave each packet to the connection whose sequence numbers its ACK fits, among all that the port had had.

| | |
|---|---|
| connections, and those on a port that had been used | 963, 781 |
| packets that fit no connection, or more than one | 0 |
| packets with data that came after their port's next SYN | 25, at most 0.99 s after their client's last packet |
| of those, repeats of bytes that the client had got already, unchanged | 25 |
| resets from the service, and wrong answers of 210,437 | 0, 0 |

So the judge is mistaken whenever a port is used again that soon. The first run's capture was not kept, so its three packets can't be examined, but they look the same.

**A false alarm on the way.** 21 SYN-ACKs had a second initial sequence number. Each answered a late repeat of a SYN whose connection had ended and been followed by another, as Linux would. None was for an open connection.

**The whole check,** on the same code with seed 387422643, on four cores beside others' builds: 2,681,276 answers in 27 scenarios, with no packet missed.
There was no reset, forgotten answer, early release, changed byte or duplicate effect. Six scenarios broke the promise of 3 s, each by a known issue:
no gateway 6.9 s, three power cuts 5.9, 10.3 and 3.1 s, a close behind a child 4.5 s, and a forking server after a crash 3.05 s, on cores that were 92% busy.

**Further runs** had no such error either. The first row had 50 MB and 1,500 requests a second at most.

| | answers | waits over 3 s |
|---|---|---|
| with 251 ports: a starved gateway, gateways that fail, zombies and drains; and one-way cuts, flapping, awkward zombies, lossy links and 59 faults in a row | 518,551 | one of 4.2 s, while a gateway lost half of its packets |
| 17 of the standard scenarios, seed 640917, after the changes to CPU time, terminals and sockets | 867,689 | no gateway 6.7 s; a forking server after a crash 3.5 s, on cores that were 91% busy |
