# Health
Area: Operating and security

**In short.** The kernel checks the program from inside, with no epoch, and its sockets show a hang with no setting.

## The problem

In a trial as a fleet's operator, a deadlocked server, one that had lost its port, and one that crashed every 3 s were all `protected` minutes later, with no alert.
The aim: show each within 30 s with no setting, never blame a sound server, and let a check each second cost under 0.5% of a core.

## Where a check is made

| option | |
|---|---|
| From outside, through a gateway | It sees what a client sees. But each check takes several epochs on three disks, and fails in every outage of ours. Not built |
| As an operator's `Operation` | Its answer is held, so it takes an epoch too. Not built. A check whose request is logged shows what one epoch a second costs: 0.4% of a core |
| **By the kernel, to the service's own address** | Chosen. The finding reaches no client, so it is not held |

The primary polls a check after 4 ms, and then whenever its age has doubled, so no system call or packet looks out for one. `accept` used to force an epoch for any connection, and now only for one from outside.
A check's socket stays open until the program closes its end, since a reset can kill an old server with `SIGPIPE`.

## What it costs

Eight services, each with Redis and nginx, on three nodes and four cores; a release build with no profile. The figure is the CPU time of all the nodes' processes, for each service, in three spans of 4 s. Checks came each second.

| check | % of a core |
|---|---|
| none | 0.51, 0.46, 0.56 |
| `tcp:6379` | 0.68, 0.73, 0.69 |
| with `PING` and `PONG` | 0.66, 0.64, 0.66 |
| HTTP | 0.62, 0.64, 0.71 |
| HTTP, logged to standard output | 1.03, 1.08, 1.07 |
| `true` | 1.24, 1.30, 1.18 |
| `redis-cli ping` | 5.52, 5.00, 5.01 |
| none again, just afterwards | 0.75, 0.58, 0.79 |

Commands miss the aim, though a plain one is run with no shell. Where their time goes was not profiled, and nor was why the last row is above the first.
What a request pays was not measured: the primary reads a few flags in each turn, and outgoing headers until the first answer of each second.

## With no setting

The first guess, that a hung server leaves bytes unread, is wrong for the commonest deadlock. A server with a thread for each client goes on accepting and reading, and each thread then waits for the lock.
"Unanswered" is wrong the other way: log collectors never answer, and long polls need not. So these count instead:

- A FIN that the program has not read. Two are needed, since one client may have left a long poll, unless no thread waits for connections either.
- A circle among the owners of glibc's mutexes. It is proof, so one waiting client is enough. Locks of other runtimes look like waiting for work, and are not seen.

Any answer to any client clears the matter, and forgives requests from more than 4 s before it. Otherwise one leaked connection would condemn a server whenever it fell idle.

## What failed

- **A failover forgave a hang.** A new primary forgave all that came before the takeover, so that it could never cause a restart. On crowded cores a failover came within the 20 s, and a looping server stayed healthy for good.
  The horizon now comes from the stack's own record of its last answer. The same run showed a crash loop as healthy after each handover, so the count of short runs is saved too.
- **A deadlocked server became healthy at a failover,** because a connection keeps one time for both directions if they were close. Such a one now counts as unanswered where other evidence exists.
- Reasons quoted the program's answer, which a viewer must not see. Quotes now go only to the log.

## Outages

The monitor's clock stops while the program is held or paused. A check that calls another service also fails while no gateway is up, which the replica doesn't count as holding.
Output that no gateway confirms therefore puts off restarts, though not the verdict: a packet with no route looks the same, and could hide a hang for good.

Tried once each by hand, with such a check and `--on-unhealthy restart`: 50 s with no gateway, and 40 s with both backups paused. Neither restarted the program.
A primary that was killed between the stop signal and `SIGKILL` was followed by one that finished the restart.

That missed [a program that waits for input](../bugs/outage-restarts-a-program.md), and so sends nothing. The primary now asks.

## A hang that a failover hid

An independent check rolled a hanging program out with no check, and killed the canary's node meanwhile. In two rounds of three the canary passed.
A primary looks at its clients only after input has come, and clients that already wait send nothing. Only a finished complaint was saved, and that takes 20 s.
Now a new primary always looks, and a doubt is saved like a complaint, so the seconds after a failover don't count as healthy. Test: `clients_that_waited_before_a_failover_*`.
The first guess was that a connection's times of last input and output are lost in a takeover. They are saved.
With a short `--healthy-for` it [could still pass](../bugs/hung-canary.md).
