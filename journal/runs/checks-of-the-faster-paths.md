# An independent check of the faster paths, five replicas and 32-bit programs
Area: Independent checks

**In short.** Two narrow wrong answers and a hang, the promises under fresh seeds, and how the checker can report a forgotten write in a sound history.

A model that wrote none of this code read the changes and attacked them on real daemons. **It found no lost update or reset.** It found two narrow ways to a wrong answer, and one hang.

**The runs under faults end at 1fe0b506.** Later changes were at most read. Among them are routing by blocks as the default, detection in 50 ms, large log entries and core dumps. Nothing after 92c8252f was read.

**Method.** As in [the check before](checks-of-the-third-design.md). Two to four clusters usually shared four busy cores, so the waits say little about speed. The scripts are not part of the project.

## Findings

| Finding | Afterwards |
|---|---|
| [Old Java code ran after an update](../bugs/update-keeps-a-files-time.md), with two jars of one name, or with a time that went back. A `.war` and a linked jar did not start with `-Xshare:on` | Mended in 940a132b. All four pass at ae071718. |
| A 32-bit thread that [saved and reloaded a selector](../bugs/reloaded-selector.md) read the wrong segment, or crashed | Mended in 427bd15d. |
| From ae071718, an endless sleep stopped every other timer. Random calls found it, with seed 1100092 | Mended in 34ce9387. |
| After `rm` during a restore of etcd, `reclaim` says to bring back another node, though all are up. Seed 6102 | It now names only nodes that are down. A unit test has the message, and the seed was not run again. |

## The 56 forgotten writes

The judge orders requests by their sending, but its last read uses another connection. With its own server on plain Linux, frozen until that read is sent, it reports 235 and 117 forgotten writes. It reported none when the writers resumed first. Judged by the times of answers, none is wrong.
So a sound history can get that verdict. The first record is gone, and can't be judged again.

The lost rack ran three more times with seed 77104, at 784eac81. Neither judge found a wrong answer. Alone on four cores the longest wait was 1.0 s. Beside other clusters the forking server waited 82 and 88 s, and the others 15 to 31 s.

## At 784eac81

| What | Result |
|---|---|
| 87 reproducers of known bugs | 83 passed at once. Two needed a new offset into the kernel's memory, and then passed. Two waited 5.6 and 9.7 s on shared cores, and pass alone on eight. |
| Two more, run by mistake | One reported 20 of 20 services broken, and was not looked into. The other could not be set up. |
| Records, founding and recovery: seeds 6101 to 6118 and 6201 to 6212. In 243 rounds, 117 commands were killed, and etcd was restored 122 times and wiped 42 times | In 429,000 answers, nothing forgotten, no abandoned history and no stray reset. |
| A stop, restart, kill, update or removal at a change of primary: seeds 5101 and 5102, 27 rounds | No reset. |
| [The fence's model](../decisions/leases-that-end-early.md), read against the code. Zombie primaries and gateways, seed 88213 | Both held. The model leaves out a late message of a new term from a gateway that has since restarted, which seems harmless. |

## The changes

The twin is a server that checks its own memory, and whose answers are compared with the same program's on Linux. All its answers were right.

| Build | Attack and seed | Result |
|---|---|---|
| 784eac81 | Twin, 7001 | 9 faults, 12,000 answers. |
| 3b48c28b | Twin, 7002. With 1.8 million pages moved, 7003 | 29 faults, 88,000 answers. |
| ae071718 | Twin, 7004 | 17 faults, 41,000 answers. |
| ae071718 | Five replicas, 8301 to 8306, 9301 and 9302 | About 100 rounds, nothing wrong, waits of 2.4 s at most. Four runs ended early by an error in the script. |
| 587c7378 | Twin: 32-bit, 7005; 64-bit, 7006; with warm processes stopped, 7007 | 36 faults, 71,000 answers. |
| 587c7378 | 12,400 32-bit processes of random calls, signal frames and code | None got out. One found the hang above. |
| 72c63a74 | Twin, 7008. With moved pages, 7009. With power cuts, 7010 | 55 faults, 114,000 answers. Waits of up to 5.3 s. |
| 72c63a74 | 4,096 neighbouring pages moved, twice | No update lost. |
| 72c63a74 | Zombie primaries and gateways, failing gateways and a lost majority, 44121 | All hold. |

## The promises, at 1fe0b506

27 scenarios ran on eight cores, with seed 530917. In 2.19 million answers there was no reset, loss or wrong answer. 21 scenarios held. The longest wait was 1.4 s in crashes, 0.15 s in drains and 2.1 s with a slow disk.

**Five broke the bound of 3 s**, on cores that were 76 to 97% busy. The first is [the clients' back-off](../bugs/client-back-off.md). The causes of the others were not traced.

| Scenario | Wait |
|---|---|
| No gateway | 6.8 s |
| A power cut of two nodes | 3.7 s |
| A power cut of three | 6.7 s |
| A flood | 5.4 s |
| A close by a forked child | 4.9 s |

**The lost rack was not checked.** Redis gave no answer for 120 s while it was being filled, before any fault. The machine had run out of memory in those minutes, and two unrelated runs hung too. The record was deleted by mistake. None of 184 more fills hung, 14 of them full-sized. So the machine is the likely cause, but that is not proved.

## Changed tests

Three sections of [the list](changed-tests.md) were compared with their differences. *A successor that starts late* is as strict as before, and *A process that gets no core* is stricter. *Rounds* is as described: only a cluster test now shows that parallel threads leave their home core. The tests ported to i386 were not compared, and no upgrade under load was run.
