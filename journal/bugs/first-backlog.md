# A new primary's backlog waited for windows that had not opened
Area: TCP and gateways

- **Showed.** A whole run of the tests found it. `lagging::a_backup_that_must_copy_*::full_size` waited 3.2 s once: the new primary began after 1.2 s, and was then held back by its only backup, whose flushes took 50 ms.
  That wait did not come again in ten runs on free cores or beside one busy loop. Traces of each cut, commit and flush showed where this test and its neighbours lose time.
- **Causes.**
  1. Only a disk that took 100 ms was spared [the second flush](last-batch.md) of a large batch. At 50 ms a commit so took up to four flushes.
  2. Only flushes of 200 ms were told to the primary. So its window began at 1 MB, and aimed for a time that such commits miss. The wait of 3.2 s is likely to have been these two together.
  3. The link between two backups is idle, and its own window was 1 MB. A new primary first sends 2 MB of its log, so 200 ms away the term's first entry came a round trip late. The backlog then met the same window.
  4. Clients send most of their backlog only after the first ACKs. Until then commits were small, and each round trip took a sixteenth off the primary's window.
- **Fix.** From 20 ms on, a batch is written twice if 100 MB a second would do that within a flush. Replicas tell of flushes from 25 ms on, going by their small batches. Heavy services are judged as before, until flushes take 200 ms.
  A replica that suspects a peer opens the windows of its other links, unless they have ever been found full. And a commit that is in time takes nothing off the window's first size.
- **Result.** The longest waits in five runs each, on four cores of a Zen 5 whose disk others used too:

  | `lagging::*::full_size` | before | after |
  |---|---|---|
  | a backup that must copy, with flushes of 50 ms | 1.47 to 1.74 s | 1.22 to 1.44 s |
  | a backup whose packets turn 200 ms late | 2.13 to 2.59 s | 1.62 to 1.74 s |
  | a backup 200 ms away that begins to copy | 1.97 to 2.14 s | 1.84 to 2.12 s |
  | a deaf primary beside flushes of 120 ms | 1.59 to 2.01 s | 1.37 to 2.04 s |

  With four busy loops on the same four cores, the first three still wait 2.4 to 8.9 s, and waited 3.1 to 14 s before. The program is then short of CPU, and busy at nearly every cut.
- **Tests.** The image's `store::a_disk_that_is_somewhat_slow_*`. The budget's `a_far_backups_window_is_still_open_*` and `a_disk_that_is_only_somewhat_slow_*`.
  In `replica-process`, `the_link_that_a_failover_needs_*` and `peers_are_told_of_a_disk_*`.
- **Cost.** A disk whose flushes take 20 to 100 ms gets batches of up to 2 to 10 MB twice. Behind it a heavy writer's output may be held for three flushes longer. After a peer was suspected, a thin path may lose most of 8 MB once.
