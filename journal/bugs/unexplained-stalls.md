# Stalls of over 3 s with no known cause
Area: Replication

- **Showed.** Each of these was seen a few times at most, and none cost an answer.

  | | |
  |---|---|
  | Redis with 200 MB, which was saving, after a failover | 3.1 to 4.5 s, in [four rounds](failures-second-design.md#the-third-check) |
  | One service [among 2,400](../runs/scale.md#the-figures) on one machine | 4.5 and 6.8 s |
  | Gigabytes of shared memory after a failover, whose [pages are cold](../decisions/live-pages.md) | 3.3 s |
  | A Python server whose 1,000 threads' connections [closed at once](../decisions/crowds.md) | 6.6 s, once |
  | A gateway that was relaying through a backup, under hostile packets | 6.5 s, once |
  | The campaign's seeds 9317025, 9320012 and 9322009 | 3.0 to 5.3 s |

- **Cause.** Not known, but for the third, which is suspected from the design, and was not looked into.
- **Open.** None has a known way to be reproduced at a size that `make test` can hold. A seed doesn't fix what real daemons do.
- **Tried.** Four failovers of Redis in the middle of a save, at that size and rate, on four and eight cores: the longest waits for an answer were 0.4 to 0.6 s in the three that noted them, and under 3 s in the other.
  During a save the supervisor's one thread [worked for three quarters of the time](close-behind-a-child.md), so on a slower machine a backlog would drain slowly. That fits, but is not shown.
- **Test.** `open_bugs::redis_answers_in_time_after_a_failover_in_the_middle_of_a_save` is the nearest to the first: it has that program, load and fault, and has not shown it. So it is a plain test, and excuses nothing. The others have no test of their own.
- **Cost.** None.
