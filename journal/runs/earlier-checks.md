# Checks of earlier builds
Area: Independent checks

**In short.** Each promise's verdict from outside, and every run up to a5222ff.

Every run of [the check from outside](promise-checks.md) from 803c1e8 to a5222ff, and the other independent checks by models in that time. Later ones begin with [the third design](checks-of-the-third-design.md).

**How to read a result.** A promise is *broken* even where a document admits the exception. Only time with no majority or no gateway excuses a wait.
*Held* means that no run broke it, which is no proof. A † marks a result of a separate trial, and not of these records. [Every run](#the-runs) is listed at the end.

## In short

The tables below are those of the first two checks. At 658c021, two whole runs of the standard set, one of them on a real disk, showed no reset, lost update, wrong answer, early release or panic.
**They broke the promise of 3 s:** both after a time with no gateway, with 6.8 s, and the one on a disk after its three power cuts, with 3.1 to 4.3 s. So did one separate trial, with 4.7 s during a `cp` of 20,000 files.
Later runs, at f8331a0 and 8fec30b, broke it in the same ways, and by a close behind a child. At 8fec30b two added scenarios also **lost updates,** of requests that their clients had given up.
At a5222ff a flood broke it too. One run there reported three packets outside their stream, which [the judge does for a closed connection's late repeats](port-reuse-in-a-check.md).
The [known issues](../../docs/reference/known-issues.md) list the rest, and the other breaches that independent checks have found.

## The requirements

| Promise | Check | At 803c1e8 | At 41b8ee9 |
|---|---|---|---|
| A client sees no reset, and no close that the program did not make | no RST, error or early end in any record | **broken:** rolled-back disks, `apply`, a failed `recover`; an address given twice† | held; see the limits below |
| No update is lost, and no answer is forgotten | one history must explain every answer and a last read | **broken:** rolled-back disks, `apply`, a failed `recover` | held; see the limits below |
| Each byte that a client gets, even an ACK, is from state that two machines have | nothing new arrives while both backups are frozen; ACKs never go back | **broken** where answers are forgotten; nothing was released early | held |
| Each stream goes on in order, with no gap | a byte that comes twice is the same; every request is answered | **broken:** streams hang after a rolled-back disk, a restored etcd or lost base files | held |
| No request takes effect twice | counters rise by exactly one | **broken†:** a gateway that returns after 4 GiB | held, also† after 4 GiB |
| A failover or a drain stalls a client for 3 s at most | each request's wait | **broken:** floods, a slow disk, a starved gateway, power cuts | **broken:** a flood, a slow disk, power cuts, a time with no gateway |
| One replica releases output at a time, and a fenced one's never arrives | a primary with output waiting is frozen for 10 s | held | held |
| With one machine of three lost or paused, the service serves | waits during single faults | **broken:** a slow disk beside it; a second machine's finished reboot; once 3.2 s for a forking server on busy cores | **broken** in one run of two: 3.5 s beside a slow disk |
| With no majority it holds, and never diverges | two machines frozen, cut off or without power | **broken** with rolled-back disks; otherwise held | held |
| A drain moves every service, and no client notices | it ends, the node is empty, and the record is clean | **broken†:** a full disk; a client's address and port that were used before | held |
| Linux programs run unmodified, with their descriptors, sockets and clocks | real servers; the same calls made natively | **broken†:** `sendfile`, long writes, signals | held for three servers, and† for the calls that had differed |
| All this holds from 200 MB to 2 GB, at 4,000 requests a second | the records at those sizes | **broken** by stalls; at 2 GB only by a power cut's | **broken** by stalls; at 2 GB only by a power cut's |
| Heavy writers don't turn held output into seconds | a light service's waits beside three writers, on 1 Gb/s | held; twenty writers were not tried | held; twenty writers were not tried |
| A rack's primaries fail over together, and its copies are rebuilt under load | a rack of two nodes is lost | **broken** in one run of four: a forking server waited 6.6 s, on busy cores | held |
| A fleet can have 2,400 services on 300 machines | needs `bench scale` | not checked | not checked |
| The system is written in Rust | reading the tree | held | held |

## Serving through faults

| Promise | Check | At 803c1e8 | At 41b8ee9 |
|---|---|---|---|
| While a service is servable, no kind of request waits over 3 s, even with no fault | each request's wait | **broken:** as the stalls above, and a close behind a forked child | **broken:** a flood, a slow disk, and a close behind a forked child |
| Once it is servable again, it answers within 3 s | waits from an outage's end | **broken:** power cuts, a time with no gateway | **broken:** power cuts, a time with no gateway |
| In `disk` mode, connections survive a power cut of two or three machines | such cuts, also after a long appended log | **broken†:** the long log; otherwise held | held, also† after the long log |
| In `memory` mode, they survive a power cut of both backups | such a cut | held | not checked |
| A service that can't prove its last epoch holds and says why, until a loss is accepted | all memory is lost; two disks are | **broken:** it goes on from an old disk and an empty one, or after a failed `recover`; with two machines gone it does not point to `recover` | held |
| `recover --accept-loss` brings back a service whose other machines are gone | two of three never return | **broken** | held |
| A copy with an old or empty disk catches up before it votes or answers | one disk is rolled back, also across drains | **broken** across drains | held, also with a data folder that is mounted late |
| What was confirmed after `fsync` is on two disks, in both modes | a synced counter, read after the loss | **broken:** rolled-back disks, a failed `recover` | held |
| No clock goes back, not even `rdtsc` | the servers report their clocks | held, with one host's clocks | held, also with wall clocks that are hours apart |
| Nothing damaged or partial is used, and damaged files are copied anew | bytes are changed in replicas' files and base files | **broken:** base files; an unreadable sector† | held |
| One slow, full or failing disk stops nothing, and is used again | each in turn, on the primary | **broken:** a slow disk beside a lost copy | **broken** in one run of two: a slow disk beside a lost copy |
| A file reads back as it was written, whatever a node's disk does | synced counters; checksums taken inside | **broken:** a damaged base file | held |
| Killing a program's or a replica's process is only a failover | each is killed from outside | held | held |
| With one machine dead, another's replica may restart; after its reboot, `--trust-disks` keeps the connections | just that | held | held, and the reboot needs no operator |
| A gateway that is dead, paused or cut off costs no connection | each in turn, and then all at once | **broken†:** one that returns late, or has lost its clients | held, also for one that keeps crashing, starves, or has lost its clients |
| A gateway's `/health` says whether it forwards | the clients' route follows it | not checked by itself | not checked by itself |
| Services serve and fail over without etcd and the controllers, and `status` works | those are killed, wiped, or put back to an earlier day | **broken:** a restored etcd cuts services off | held, and `reclaim` brings etcd up to date |
| A node that has run before starts without them | it reboots while they are dead, and another then dies | held | not checked |
| An etcd member that lost its disk can rejoin | it is wiped, and another then dies | held | not checked |
| A drain keeps three copies, and outlives its source, its target and the controller | `status` meanwhile; each of those dies | **broken†:** a primary's full disk | held, also across power cuts |
| A lost copy is replaced unaided, and the service is `protected` again | the end of each fault | **broken:** etcd restored | held |
| A node that gets SIGTERM hands over first, within 10 s | the signal, and `events` | held | held |
| No daemon panics, and no sandbox fails by itself | every machine's log | **broken†:** false figures, very many gateways, several `cp`s at once | held |
| A primary changes only for a fault, a drain or balance | terms under load, with no fault | **broken†:** several `cp`s at once | held |
| Copies are in three racks, and within memory | `status` | held for racks | held for racks |
| Logs and the exit status are committed, and `logs -f` follows through failovers | numbered lines | **broken** where answers are forgotten | held for logs |
| A program's own connections are held, and survive | a peer's record | **broken†:** ports run out or stay refused | held† for ports; no peer's record was kept |
| Copies don't differ, and a difference is mended within five minutes | `status` throughout | held: none was seen | held: none was seen |
| A sandbox that fails everywhere holds, keeps its state and says why | needs a fatal input | not checked | not checked |
| Heavy writers are slowed and shown, with bounded memory and no failover | terms and `status` beside three writers | **broken†:** a long log on slow disks | held; memory was not measured |
| Rebuilds keep to their rate, and a backup that stays behind is replaced | the link's counters | not checked | held for the rate: 49.4 of 50 MB/s |
| Opened files and CPU features are the same wherever a service moves | a move over unlike nodes | not checked | held |
| Idle replicas send only the scrub | a capture between nodes | not checked | held for 10 s |
| Memory, descriptors and disk use level off | `make soak` | held† for 36 minutes | not checked |
| Base files that nothing uses are removed within 20 minutes | needs a long run | not checked | not checked |

## Commands

| Promise | Check | At 803c1e8 | At 41b8ee9 |
|---|---|---|---|
| `run` returns with three copies, and `status` is true, also about missing gateways | `status` against what clients see | **broken:** after etcd is restored; `protected` over lost answers | held |
| No two services have one address | `run` after etcd has forgotten a service | **broken** | held; see the limits below |
| `exec`, `kill`, `cp`, `update`, `stop` and `rm` happen once or not at all, and `update` keeps changed files | effects are counted across crashes | **broken:** `update` overwrites files; `cp` out takes an old copy, or hangs across a crash | held; `kill`, `stop` and `rm` were not tried across a crash |
| `cp` and `exec` need no control plane, and `cp` puts files in whole | checksums across crashes, and with etcd dead | held | held across crashes; not tried with etcd dead |
| `apply` touches only what changed, and a new limit needs no restart | the record across both | **broken:** a file with a new time restarts the service | held |
| `stop` and `start` keep the files and the address, and `rm` deletes the service | those commands | held | held for the files |
| An export is one committed instant, and a damaged one is refused | imports are read; bits are flipped | **broken:** a damaged base file gives an export that can't be imported; an old copy† | held |
| The original's clients notice nothing of an export or an import | the record across both | held | held |
| A new release goes on with the old one's state, node by node, and can be undone | everything is cut, and started with other executables | not checked: there was one release. With the same one, it held | **broken** from 803c1e8, whose protocol is refused: a new node stays out, and can go back. With every daemon stopped, files and connections are kept |
| The listed calls act as on Linux, and a snapshot can't be seen | the same calls made natively | **broken†** | held† for the calls that had differed |
| `--memory`, `--disk` and `--cpus` hold everywhere, and passing them causes no failover | a greedy program | **broken†:** a read into a mapping passes `--disk` | held for the first two |
| An exit closes connections as on Linux, keeps logs and files, and follows `--restart` | the record of an exit | **broken†:** a failover loses a committed reset | held† for a reset across a failover; the rest was not checked |
| A bad request is refused with its reason, a plain `recover` changes nothing, and changes are logged by name | those commands | **broken†:** some mislead; a removal is not logged | held† for the commands that had misled |
| `doctor`, the alerts and the verdict on room for a lost rack are right | needs unsound machines | not checked | not checked |
| `dev` has no way out, and `dev down` leaves nothing | processes and folders afterwards | held for `dev down` | held for `dev down`, but for one doubtful run: see below |
| `make demo`, `make test` and the guides' commands work as written | a fresh machine | **broken:** the guide's `recover` for two lost machines | held for the guide's `recover`; the rest was not checked |

## Security

| Promise | Check | At 803c1e8 | At 41b8ee9 |
|---|---|---|---|
| Every port needs credentials, and no stranger or client causes a crash or a wrong answer | attacks, and reading the code | held, by reading only | not checked |
| A program reaches no host, key or other service, and keeps to its address and `--connect-to` | a hostile program | **broken†:** it can end control daemons, and write through `cp` | held† against the earlier attacks |
| A replica is jailed, a stolen key has only its own powers until revoked, and a token works once | a hostile replica; stolen keys | **broken†:** any certificate can write etcd | held† against the earlier attacks |
| Certificates can be renewed, even after they expire | renewal in a running cluster | held†; expiry was not tried | held, for a node's and a gateway's that expire under load |

## The runs

The *standard* set has 27 scenarios, and does not change. The *added* set has 26, with the same judge: commands under load and across crashes, a wiped or
restored etcd, recoveries, bad base files and gateways, unlike machines, expiring certificates, upgrades, and 2 GB. Clusters had four or eight cores of a machine that was
otherwise busy, and their disks were in memory unless it says otherwise. No run was repeated to make it pass.

| Commit | Set | Seed | Scenarios that broke a promise |
|---|---|---|---|
| 803c1e8 | standard | 481937 | 14 of 27 |
| 41b8ee9 | standard | 681202 | 5 of 27, all by waits |
| 41b8ee9 | the 15 small ones of the standard set, on a real disk | 916646 | 1 of 15: with no gateway, a wait of 7.1 s |
| 41b8ee9 | added | 739383 | 2 of 26: a power cut at 2 GB, and an upgrade node by node |
| 41b8ee9 | twelve of the standard kind, among the separate trials | 1 | 6 of 12, all by waits; one also by a process that was left |
| 688cb30, a debug build | the three small upgrades with every daemon stopped | 418415 | none |
| a debug build from shortly before c3a4f56 | those three, and five others of the added set | 902768 | 1 of 8: a small forking server waited 15.6 s after an upgrade, on cores that were 76 to 93% busy. It had fallen behind before, under 803c1e8, and its neighbours waited 1.5 s |
| e51e545 | standard | 618590 | 7 of 27, all by waits: a flood 25.1 s, power cuts of three and two machines 11.2 and 6.5 s, no gateway 7.0 s, a close behind a child 6.5 s, a crash 3.4 s, and a starved gateway 3.1 s |
| e51e545 | the three small upgrades with every daemon stopped | 1 | none; the longest wait was 1.9 s |
| 715d838 | standard, on a real disk, four clusters at once, started by a model that had written fixes | 113934 | 7 of 27, all by waits, [listed below](#at-715d838); one also by a process that was left |
| 715d838 | standard | 324722 | 8 of 27, all by waits |
| 715d838 | [storms](#storms), 33 runs | fifteen, from 126998 to 994498 | two new bugs: a false error at the end of an upload, and a service with no traffic |
| two debug builds from shortly after daf0612 | storms, three runs each | 718681, 647515 | none but by waits |
| 715d838 | the [campaign](../../docs/internals/campaign.md), 408 faults in 16 small rounds | 895119, 361766, and two rounds each from 870412, 642167, 216691, 787050, 114411, 459059 and 919961 | 7 of 16, all by waits: 24 of them, up to 13.8 s, on cores that were overloaded |
| 309fca8 | standard, on a real disk, in four lanes at once | 142716 | 6 of 27, all by waits, [listed below](#at-309fca8) |
| 309fca8 | two of the storms' set: a power cut of 150 s in the middle of uploads, and disks that go back to a service's earlier days | 336593 | none; the longest wait was 1.9 s |
| 309fca8 | the 85 separate trials of lost data, wrong answers, security and hangs | their own | none |
| 968dc35 | standard, on a real disk, in four lanes at once, on AMD Zen 5 | 471496523 | 3 of 27, all by waits: no gateway 6.8 s, a power cut of three 6.5 s, and a close behind a child 3.9 s |
| 968dc35, and a debug build just after it | 13 storms with commands, six added scenarios, 2 GB, and 42 of the separate trials | | two bugs in commands, and a wait of 7.4 s after a power cut at 2 GB |
| fa35e0a | standard, as at 968dc35 | 792040086 | 5 of 27, all by waits: no gateway 6.7 s, power cuts of three machines 6.2 s, of two 3.5 s and at 1 GB 4.7 s, and a close behind a child 3.7 s |
| 5208592 | standard, as at 968dc35 | 882954075 | 4 of 27, all by waits: no gateway 7.1 s, and power cuts of three machines 7.6 s, of two 3.2 s and at 1 GB 4.5 s. One also by a process that seemed to be left |
| b0c075a | standard, on a real disk, with the machine to itself | 590651921 | 3 of 27, all by waits: no gateway 6.9 s, and power cuts of three machines 3.6 s and at 1 GB 3.2 s |
| b0c075a | 31 added scenarios, with commands, faults of ext4, storms and an upgrade from 5208592; and 80 of the separate trials | | two misleading messages, a hold beside two hung disks, a drain that did not end, and 4.1 s after a power cut at 2 GB. On full cores, some waited 3 to 15 s |
| 6f93983 | standard, on twelve cores that were shared with builds | 563488512 | 3 of 27, all by waits: no gateway 6.7 s, a close behind a child 3.2 s, and crashes 10.6 s, on cores that were 99% busy. The power cuts held |
| 6f93983 | `crashes` alone, to tell the cause, on cores that were 39% busy, by a model that had written fixes | the same | none; the longest wait was 0.5 s |
| 7ba0775 | standard, on a real disk, on cores that were 89 to 100% busy with other work | 322551075 | 8 of 27, all by waits: a close behind a child 23.2 s, power cuts 4.6 to 7.4 s, no gateway 7.1 s, a flood 6.2 s, a crash beside heavy writers 5.8 s, and a slow disk 3.1 s |
| 7ba0775 | 31 added scenarios, and 94 separate trials | 924100855 | a power cut at 2 GB, 5.4 s; 15.1 s after failures on every machine; and a misleading table. Two trials had to be adapted to the protection key |
| 7ba0775 | `make conformance`'s four suites | | one POSIX case that hangs natively too was not on the list of known failures |
| 7ba0775 | an hour of `make soak`, on cores with a load of ten each; four minutes on less crowded ones | | both failed by waits, of 106 s and 3.9 s, and private memory grew by 12% in the hour. None of 23 million answers was wrong |
| 59ac8cc | an hour of `make soak`, on four cores of its own, with disks in memory | | none: 24 million answers, the longest wait 0.3 s, and no growth over 4% |
| 7ba0775 | the campaign: 2,545 faults in small rounds, two to four on four cores; 527 with two services of full size; and 18 with six, which four cores could not carry | from 64100000, 64300000 and 64200000 | waits in 63 of 100 and 18 of 36 rounds, of up to 52 s, and minutes in the last. Two services had not mended in the end: one of those six was still moving, and one held after an old disk, a reboot and a gateway's restart |
| de5a490 | the campaign: 511 faults, with up to six rounds on eight cores | from 64400000 | waits in all 20 rounds, of up to 83 s. The worst of them, alone on four cores, had 2.6 s at 7ba0775 and 3.4 s at 658c021 |
| de5a490 | the simulator: 100,000 seeds of each of four mixes | from 640000000 | no wrong answer but for 77 losses that nothing could notice, all with two or three old disks. Nine seeds ended in a wait or a hold: four are mended, and [five are open](../bugs/rare-holds.md) |
| 658c021 | standard, on a real disk, on eight cores of its own | 849591822 | 4 of 27, all by waits: no gateway 6.8 s, and power cuts of three machines 4.3 s, of two 3.1 s and at 1 GB 4.1 s |
| 658c021 | standard, on eight cores of its own | 949802074 | 1 of 27: no gateway 6.8 s |
| 658c021 | the separate trials: 24 of the worst losses four times, 64 others once, and 12 of stalls twice | their own | one wait of 4.7 s, during a `cp` of 20,000 files. Three pass without reaching their state |
| 8b8eaa6 | standard, and 29 added scenarios, on cores that were crowded with other work | 675235213 | 6 and 4, by waits of up to 55 s. In one, `status` also showed running gateways as down |
| 8b8eaa6 | `crashes` and an upgrade alone, to tell the cause | 871287875, 90417 | a wait of 3.02 s in the first, and none in the second |
| d4f6e25 | the simulator: 50,000 seeds of each of four mixes | from 660000000 | no wrong answer but for 40 losses that nothing could notice. Four runs ended in [a wait or a hold](../bugs/rare-holds.md), as they do at 8b8eaa6 |
| f8331a0 | standard, on a real disk, on cores of its own | 578046173 | 5 of 27, all by waits: no gateway 6.9 s, three power cuts 3.1 to 5.4 s, and a close behind a child 4.0 s |
| 8fec30b | standard, on eight cores of its own | 533183 | 2 of 27, by waits: no gateway 6.8 s, and a power cut of three machines 4.8 s |
| 8fec30b | 98 separate trials, twelve of stalls among them three times | their own | none. Three pass without reaching their state |
| 8fec30b | 18 added scenarios, with orderly stops and requests that are given up | 935436 | two, by known issues: [three keys went back](../bugs/abandoned-request-comes-late.md) after a gateway's pause of 1.8 s, and 15 of 2,125 [requests that were reset 0.1 s later](../bugs/request-before-a-reset.md) were lost |
| a5222ff | standard, on a real disk, beside the next two rows | 161462 | 6 of 27. Five by waits: no gateway 6.7 s, power cuts 6.6 and 5.3 s, a flood 3.2 s, and a close behind a child 3.1 s. And beside a starved gateway, **three packets lay far outside their stream,** though every answer was right |
| a5222ff | standard | 285550 | 4 of 27, all by waits: no gateway 6.7 s, power cuts 5.3 and 5.2 s, and a flood 3.8 s |
| a5222ff | the 85 separate trials of lost data, wrong answers, security and hangs | their own | none |
| a5222ff | the starved gateway four more times, to capture those packets | 161462 | none. With only 121 ports it came 22 times, each for [an unchanged repeat of a closed connection's bytes](port-reuse-in-a-check.md) |
| 968dc35 and later | [independent checks](#independent-checks), each with a part and a checker of their own | | see there |

**At e51e545,** two scenarios broke that had held at 41b8ee9, both by the [forking server's waits](../bugs/forking-flood.md) alone: 3.4 s after one machine's crash, and 3.1 s beside a starved gateway.
So a single crash broke the 3 s limit and the promise to serve with one machine lost, and the gateway cost time but no connection. The slow disk held, with 2.6 s, and the standard set's other verdicts were the same.

But for the two added scenarios at 8fec30b, none of the runs after 803c1e8 showed a client a reset or a lost or wrong answer, or had an early release, a panic, or a difference between copies. These were the waits of over 3 s at 41b8ee9:

| Scenario | Fresh seed | Seed 1 | |
|---|---|---|---|
| A thousand connections come to a forking server | 16.0 s | 24.3 s | 0.1 s natively. Older connections wait too ([journal](../bugs/forking-flood.md)) |
| Two machines lose power | 4.4 s | 5.5 s | the forking server, which is slow for its first seconds ([journal](../bugs/backlog-after-outage.md)) |
| All three do, for 15 s | 6.4 s | 10.9 s | the same; Redis took 3.8 and 5.7 s |
| All three do, with 2 GB | 4.7 s | | 2.2 s of it is loading. At 1 GB it held, with 2.4 s |
| A close behind Redis's saving child | 4.3 s | 8.6 s | 1.6 and 2.5 s natively ([journal](../bugs/close-behind-a-child.md)) |
| No gateway for 7 s | 6.6 s | 6.7 s | [the client's own timer](../decisions/client-timers.md): it was answered as soon as it sent again |
| A slow disk beside a lost machine | held, with 2.7 s | 3.5 s | [journal](../bugs/slow-disk-window.md) |

**The separate trials** are the 102 that first showed the bugs of 803c1e8. At 41b8ee9, 97 passed, and the other five failed by the waits above. The 19 about old disks,
failed recoveries, long logs and damaged base files were run three times, and passed each time.

**The limits of these results.**

- The [known issues](../../docs/reference/known-issues.md) stand where a row says *held*. No scenario here brings about a stray write, a fatal input, or an address that nobody reports.
- Drains now wait for a backup that lags. So three trials pass without reaching the state that they were written for: two of an old disk across drains, and one of a missed move without etcd.
- Once, after `dev down`, a process was in a network namespace with the number of one of the cluster's. It had gone when it was looked for. Linux reuses those numbers, and
  other clusters were starting. That check has since been [made to count a stranger's process](../bugs/down-leaves-commands.md) in just this way.
- The added scenarios were not run on 803c1e8, so most have never been seen to fail.

### At 715d838

The second run had a virtual machine whose host was short of cores: a few minutes after it, 40 to 50% of their time was being taken away. So its waits may be too long.

| Scenario | Seed 113934 | Seed 324722 |
|---|---|---|
| A thousand connections come to a forking server | 21 s | 24.3 s |
| Two machines lose power | 6.4 s, and `dev down` seemed to leave a process | 5.7 s |
| All three do, for 15 s | 8.7 s | 9.9 s |
| All three do, with 1 GB | 5.5 s | 6.3 s |
| A close behind Redis's saving child | 7.4 s | 11.0 s, and 3.0 s natively |
| No gateway for 7 s | 7.0 s | 6.8 s |
| A slow disk beside a lost machine | 6.0 s | 15.9 s: Redis's clients waited for as long as the disk was slow |
| A starved gateway | held | 5.1 s, for the forking server |

### At 309fca8

No client saw a reset, a lost update or a wrong answer, and nothing panicked. During the standard set, the host took away at most 9% of the cores' time in any half minute.

| Scenario | Seed 142716 |
|---|---|
| A thousand connections come to a forking server | 8.1 s, and 0.1 s natively |
| Two machines lose power | 4.5 s for the forking server, and 3.7 s for Redis |
| All three do, for 15 s | 7.3 s for the forking server, 5.8 s for Redis, and 3.9 s for the threaded one |
| All three do, with 1 GB | 4.5 s |
| A close behind Redis's saving child | 6.0 s, and 2.5 s natively |
| No gateway for 7 s | 6.8 s |
| A slow disk beside a lost machine | held, with 2.6 s |
| A starved gateway | held, with 1.7 s |

The separate trials ran once each, ten at a time on sixteen cores. As before, three of them pass without reaching the state that they were written for, and two scripts were adapted to changed messages and behaviour.
The 17 trials of stalls, the added set with its upgrades, and the other storms were not run on this commit.

### Independent checks

Models that had written none of the code read it for ways to break the promises, and tried those on the release build. Others then attacked each fix. Each bug's file in the [journal](../README.md) says who found it.

- **The core** gave no find, in about 300 rounds of faults under a program that checks its own memory and files.
- **Clients and real servers** gave six. The worst was that [MariaDB never synced its commits](../bugs/database-skips-fsync.md).
- **The operator's tools** gave six and three small ones. Four lost confirmed data, such as [a lowered memory limit](../bugs/lowered-memory-limit.md).
- **The fixes** gave fourteen more, most of them new with a fix. Three let `recover --accept-loss` go on beside a living majority. Two fixes were taken out again.
- **At b0c075a,** three checks had seventeen more finds. Three lost confirmed data: [`apply` beside an import](../bugs/apply-deletes-an-import.md), [a recovery that committed on its founder alone](../bugs/recovery-that-strikes-later.md),
  and a gateway that forgot a removal. About half were new with a fix, or gaps in one. Nine real servers kept their answers through three minutes of random faults, and so did a chain of hashes through 32 such runs.
- **The fixes of those** were attacked in turn, and gave 27 more, most of them new with a fix or gaps in one. All but a few are mended; the rest are among the known issues.
- **At 7ba0775,** three checks had sixteen finds. The core lost nothing. Two lost confirmed data through commands: [an update of a database's seed](../bugs/update-mixes-a-database.md), and [a lower memory limit](../bugs/memory-lowered-in-an-outage.md).
  A drain lost [what peers had sent before a reset](../bugs/request-before-a-reset.md). The fixes gave seventeen more, most of them new with a fix.
- **At 8b8eaa6,** three checks had twelve finds. Two lost updates, by [requests that their senders had given up](../bugs/abandoned-request-comes-late.md), and two made a service in memory need `recover`, by [orderly stops](../bugs/vote-behind-a-backlog.md).
  The fixes gave twelve more, most of them new with a fix. Three fixes were taken out again for those.
- **At 8fec30b,** four checks had eleven finds. Three lost updates, such as [jobs that went to connections which had been reset](../bugs/uncommitted-reset.md). One kept [a slow backup from ever catching up](../bugs/image-never-stored.md).
  The fixes gave nine more, six of them new with a fix. So the checks have never yet found nothing.

### Storms

In a storm, two or three faults and an operator's command overlap at random, for four waves of 12 s. There is often no majority, so only answers are judged, and not waits.
Disks are rolled back, emptied or damaged, in whole or file by file, and etcd goes back in time. The servers include a pre-forked one on SQLite, and one that checks its own
files, mappings, children, pipes and sockets against a model. The same set has clients with only 300 ports, uploads through closed windows, outages of 150 s, certificates that
all expire at once, and disks that go back to before a service was stopped, updated, imported, or removed and run anew.

- After a power cut of 150 s, a program read a whole upload and then [an error in place of its end](../bugs/error-after-the-end.md). That is mended, and the two small cases that showed it now act as on Linux.
- With etcd restored and every gateway's disk lost, [a removed service kept a live one's address](../bugs/address-of-a-removed-service.md). Where the run did not give the `rm` that ended it, clients timed out. That is mended.
- When all certificates expired, `logs -f` ended and said why. Clients waited, and kept their connections through the renewal.
- Nine storms ended early, because a service held for `recover` after disks or memory were lost. What it had answered until then was consistent, but it was not read back.
- Two runs did not finish, by their own mistakes: one asked for a service that etcd had forgotten, and one gave a node another's folder, which it rightly refused.
- With few ports, the judge once took a closed connection's repeated last bytes for part of the next one on that port. The capture shows that they were unchanged, and no client had an error.

Apart from the storms, 15,000 short random sequences of calls on sockets and files were run natively and sandboxed, with restores. TCP and unix streams did not differ.
At 715d838, datagram and packet sockets did after a shutdown or a peer's close, and so did a few errors for files, mostly for paths that end in a slash.
