# A connection that a saving child holds ends late

- **Showed.** A client of Redis closes its side while a child saves 200 MB, and waits 3.5 to 26 s for the server's. On Linux it waits for 1.6 to 3 s. Requests are answered meanwhile.
- **Cause.** The child has inherited the socket, so the connection ends when the child does, as on Linux. But the child ran for only a third of the time.
  Requests had the service cut 105 times a second, which kept the supervisor busy for three quarters of each, and the child stands still for a cut and whenever the kernel waits for the supervisor.
- **Fix.** The FIN is not sent sooner, since the child may still write. Once a connection that its client and one process have closed has been held by another for 250 ms, the program is [behind](bug-forking-flood.md), and is cut less often.

  | Longest close at 4,000 requests a second, s; with 40 ms between cuts, where it is now 60 | Before | After | Linux |
  |---|---|---|---|
  | Redis alone | 7.5, 7.7 | 3.3 | |
  | Beside a busy neighbour | 6.0 | 3.5 | 2.2 to 2.6 |
  | And with a crash in the middle of the save | 7.6 | 5.7 | |

  The runs before were on a busier machine. The test's close took 3.6 and 3.9 s on four cores, and had taken 9.9 on four busy ones.
- **Open.** It is still over 3 s, of which Linux's own part is over 2. A new primary doesn't know which closes were held, and hurries only from the next one on.
- **Test.** `open_bugs::a_connection_that_a_saving_child_holds_ends_in_time`. For the fix, the sandbox's `turns::a_program_is_behind_*`.
- **Cost.** While such a close waits and some thread runs, other clients wait up to 120 ms longer, so one that waits for each answer gets about ten a second. That [ends after 10 s](bug-behind-for-good.md).
