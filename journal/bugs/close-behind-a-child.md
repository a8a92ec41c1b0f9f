# A connection that a saving child holds ends late
Area: The kernel and memory

- **Showed.** A client of Redis closes its side while a child saves 200 MB, and waits 3.5 to 26 s for the server's. On Linux it waits for 1.6 to 3 s. Requests are answered meanwhile.
- **Cause.** The child has inherited the socket, so the connection ends when the child does, as on Linux. But the child ran for only a third of the time.
  Requests had the service cut 105 times a second, which kept the supervisor busy for three quarters of each, and the child stands still for a cut and whenever the kernel waits for the supervisor.
- **Fix.** The FIN is not sent sooner, since the child may still write. Once a connection that its client and one process have closed has been held by another for 250 ms, the program is [behind](forking-flood.md), and is cut less often.

  | Longest close at 4,000 requests a second, s; with 40 ms between cuts, where it is now 60 | Before | After | Linux |
  |---|---|---|---|
  | Redis alone | 7.5, 7.7 | 3.3 | |
  | Beside a busy neighbour | 6.0 | 3.5 | 2.2 to 2.6 |
  | And with a crash in the middle of the save | 7.6 | 5.7 | |

  The runs before were on a busier machine. The test's close took 3.6 and 3.9 s on four cores, and had taken 9.9 on four busy ones.
- **Second fix.** The check of the promises still saw 3.9 to 5.7 s. Timing the supervisor showed three causes.
  - A close that the server began, as after `QUIT`, did not count as held: 4.8 s. It does now, if the process that closes was the last to send, since the last `fork`. So a parent that hands a connection to its child doesn't count.
  - A new primary didn't know which closes were held: 5.3 to 5.7 s. It now takes those that clients have closed for held, if two processes have the same open connection.
  - Each time that the parent fell idle the kernel told the supervisor, and the child waited until that had sent its epoch. A program that is behind no longer says so. This was not measured alone.

  In one pair of runs of the development build on eight cores, the longest close took 2.8 s before and 2.4 s after; across a crash 3.8 and 2.3 s. Linux took 2.1 and 1.8 s.
- **Open.** The child still stands still for about a fifth of the time, so a save that takes Linux over 2 s can take over 3.
  The promise check's runs then, across a crash, saw 4.1 and 4.5 s, where Linux took 2.1 and 2.0.
- **Test.** `open_bugs::a_connection_that_a_saving_child_holds_ends_in_time`. For the fix, the sandbox's `turns::a_program_is_behind_*`.
  For the second, `turns::a_close_that_the_server_began_*` and `turns::a_new_primary_sees_*`. Its last part has no test of its own.
- **Cost.** While such a close waits and some thread runs, other clients wait up to 120 ms longer, so one that waits for each answer gets about ten a second. That [ends after 10 s](behind-for-good.md).
  They may also wait for nothing: after a failover, if a server whose processes share a connection neglects one that its client has closed, or until a process that was sent a connection first uses it.

## The child on its supervisor's core

A trace of a power cut showed Redis, its saving child and the supervisor on one core, with 40, 40 and 20% of it. A thread that asks the supervisor goes on where it is answered, and a supervisor with a [home](../decisions/home-core.md) can't make way.
Such a one now has the host choose a core for a thread that computes, or that runs beside another. That has no test, since it changes only speed.

A new primary now also guesses at closes that the server began. If a child is at work, and shares most of its connections with its parent, the rest count as held until it uses them.
Test: `turns::a_new_primary_sees_a_close_that_the_server_began_*`.

The promise check's longest close behind each of five saves, in seconds. Each row is one run, on eight cores that compilers filled whenever they were idle.

| | Without a crash | Across one | Linux, longest |
|---|---|---|---|
| Before | 3.42, 3.34, 2.85, 3.19 | 3.53 | 1.99 |
| Another core, with or without a home | 2.97, 2.83, 2.85, 2.92 | 3.80 | 2.46 |
| **Only with a home, and the guess** | 2.90, 2.81, 2.76, 2.88 | 2.99 | 1.83 |
| The same, as committed | 2.95, 3.23, 2.92, 2.96 | 3.45 | 1.94 |

So the scenario held once and broke once, and **the bug stays open.** On four cores the second row's build took 3.4 to 4.2 s. There the child's own code took 2.2 s, where Linux's longest close took 1.7, and it ran for 62% of the time.
