# A thousand connections stall a forking server
Area: The kernel and memory

- **Showed.** When 1,000 clients came at once, the last waited 15 to 31 s for its first answer, where Linux takes 0.07 s. When they all closed, the last waited 4 to 5 s, and so did a new client.
  Connections that were open already [waited for seconds](lock-behind-a-crowd.md) too.
- **Cause.** Each child got a host process of its own, at 8 to 10 ms in series: making it, 19 mappings, and its first touches of the kernel's code and heap. Passing one on takes about 1.3 ms.
  The open connections took most of the supervisor's time meanwhile, since each of their processes was woken and compared in each of 180 epochs a second.
  And they waited for a lock that hundreds of new children had lined up for.
- **First fix.** A new thread counts as not having slept, an ended process's carriers are overwritten and not punched out, and the image keeps a running count of its pages.
- **Fix.**
  - Beyond 48 at once, a host process is made only every 50 ms while a space that has mapped little is idle. That space's writes are collected as at a cut, and its mappings are [left over](../decisions/leftovers.md) for the next.
    A space that has just got a process is owed a turn, so that it can soon give it up.
  - A program is *behind* while over 40 spaces and unaccepted connections wait for it. Its packets then gather for 60 ms, and it is cut only that often, unless it falls idle or its epoch is full.
  - A lock's heirs go before spaces that have no process, up to 16 in a row. Only eight in line count as new, and waiting makes up for having slept longer.

  Longest waits beside 4,000 requests a second on 32 connections, in seconds. But for the first row these are from the development build.

  | | Runs | Cores | An open connection | The crowd's first answer |
  |---|---|---|---|---|
  | Before, one flood | 1 | 8 | 3.1 | 10.1 |
  | Sharing, and 40 ms while behind, one flood | 1 | 4 | 2.6 | 3.2 |
  | And the rules for sleep; two floods and a crash | 3 | 8 | 5.5, 6.0, 6.4 | 5.9, 6.9, 7.2 |
  | And heirs first | 1 | 8 | 0.7, and 1.5 at the crash | 3.3 |
  | **And 60 ms** | 3 | 8 | 1.1, 1.6, 1.4, with the crash | 3.1, 3.2, 3.0 |

  The crowd's last close took 1.8 to 2.6 s. With no crowd, in one run each, the longest wait was 0.9 s after a crash, and 2.8 s after a power cut of 3 s.
- **Second fix.** The check of the promises still saw 3 to 8 s. Counting the supervisor's requests showed two wastes. Some 100 processes were made for children that needed one turn, at 8 ms each with their first faults.
  And a child took the process that had been idle for longest, whose control thread was parked and whose pages were cold.
  Now, while over 40 spaces are in line, one that has never had a process takes that of the child which has just done its work, unless that waits for a lock. None is made for it if there is such a one.
  One that comes back does the same only if the line is longer than there are processes, so busy children still settle in their own.

  | Development build, eight cores, run by turns; s | The crowd's first answer | Its last close, across a crash |
  |---|---|---|
  | Before | 2.8, 3.0, and 5.1 in an earlier run | 1.8, 1.6, and 2.7 |
  | After | 2.1, 1.7, and 1.6, 2.3 and 3.7 in other runs | 2.1, 1.4, and 1.8, 2.4 and 2.2 |

  In the run of 3.7 s, the load's first second was twice as slow too. With 100 to 1,000 children that all stay busy, in the sandbox alone, the waits are about as they were.
  Counting unaccepted connections as part of that line gave 2.0 and 1.7 s, and no gain in the sandbox alone. That is within the noise, and it was not kept.

- **Third fix.** [Keeping the processes on one core](../decisions/relays.md), without scans over all of them, also ended the falling behind with no crowd on full cores, in `bench machine --program forks`.

  | Release build, four crowded cores, no crash; s | The crowd's first answer | Its last close |
  |---|---|---|
  | Before | 5.1, 4.2, 5.5 | 1.5, 2.9, 2.1 |
  | After, with other changes since | 2.5, 2.5, 2.7 | 1.2, 1.4, 2.4 |

- **Fourth fix.** [Starting the crowd on one core](../decisions/many-processes.md), and four smaller things, halved that again.
- **Open.** That is mostly under 3 s, but not on a machine that is half as fast. A child still costs 1 to 2 ms in series to start, and as much to end, with a flat profile. A client that comes just behind the crowd waits as long as its last.
  On a virtual machine whose host took a third of its time, an earlier form of this fix still took 18 s, and the server fell behind with no crowd: a scan of a process that had run on another core then took 1 ms.
  Untried: keeping shared mappings for the next child.
- **After a power cut** of 15 s it still waits 6.2 s, with [its backlog](backlog-after-outage.md). In one timed run the 290 connections that had come meanwhile took 2.5 s of that.
  Their children and the old ones were given a process 750 times, and lost it 450 times, perhaps while they waited for the lock. To spare those that wait for it [made no clear difference](backlog-after-outage.md).
- **With no crowd.** In [one check from outside](../runs/earlier-checks.md#the-runs), with 200 MB at 4,000 requests a second, it waited 3.4 s after its primary's crash, on cores that were 77% busy.
  It also waited 3.1 s beside a starved gateway. Each was seen once, before this fix, and no test of their own shows them.
- **Test.** `open_bugs::a_forking_server_takes_and_ends_a_thousand_connections_in_time` now mostly passes, but not with a margin of two.
  In the sandbox, `turns::a_crowd_of_children_*` counts host processes: 400 children had 402, and now have 70. `racing::children_that_pass_host_processes_on_*` checks their memory across cuts and failovers.
  `turns::a_program_is_behind_*` and the budget's `a_program_that_is_behind_*` have the second part. The third has no test of its own.
  For the second fix, `turns::a_crowd_that_needs_one_turn_each_*`.
- **Cost.** While a program is behind, its other clients wait up to 120 ms longer. If hundreds of new children all stay busy, they share host processes, slowly, until each has one: 1,000 take 50 s, where they used to stall for 10.
  A child of a crowd that turns out to be busy maps its memory once more.
  A page or so stays allocated for each host process that there has been.
