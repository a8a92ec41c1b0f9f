# The promises, checked from outside
Area: Independent checks

A model that wrote none of the code has listed what the requirements and the documents promise, and checks that from the clients' side.
[Promises](../../docs/reference/promises.md) has the exact limits, the project's own tests, and the promises of newer features.

## The method

A `dev` cluster runs Redis, a threaded server and a forking one, most with 200 MB under 4,000 bursty requests a second, or
with 8 MB under 500. Beside the busy connections are idle, short, half-closed and bulk ones. While machines fail, the clients write down each request, its answer
and both times, and their packets are captured. That *record* is then judged by code that knows only TCP and the servers' protocol.
It shares nothing with the [campaign](../../docs/internals/campaign.md), and is not part of the project.

The standard set has 27 scenarios, and does not change. No line of the lists below is ever dropped or made weaker, and no run is repeated to make it pass.
A promise counts as broken even where a document admits the exception. Only time with no majority or no gateway excuses a wait.

## The result for 0.3

[The runs on 0.4](checks-of-0.4-promises.md) have a page of their own.

At 28dbb62, all 27 scenarios ran on a real disk, and 20 held. **The run at 2 GB is not whole:** it had the 15 small scenarios and three of the 12 large ones, and 14 held.
Neither showed a **reset, lost update or wrong answer.** One verdict of forgotten writes was [the judge's mistake](checks-before-the-release.md#the-final-runs), as its record shows.

**These broke the promise of 3 s,** on eight nearly full cores of an overloaded host. All but the first are among the [known issues](../../docs/reference/known-issues.md), and none was traced.

| Scenario | Real disk | At 2 GB |
|---|---|---|
| A time with no gateway, by [the clients' own back-off](../../docs/reference/fault-model.md#waits-that-nothing-can-end) | 6.9 s | 6.6 s |
| Crashes | 5.4 s, from before the first | Redis 9.5 s. **The forking server had not caught up after 161 s** |
| Drains | held | 6.6 s |
| A power cut of two machines | 67 s | not run |
| A power cut of three | 12 s; with one service of 1 GB, 6.9 s | 22 s |
| A close behind a forked child | 5.6 s | not run |
| A thousand clients at once | 5.8 s | not run |

That a promise held is no proof, and the standard set does not try every line below. Some have had only separate trials, on earlier builds, and a few none.
The journal has every run: of [the latest changes](checks-before-the-release.md), [quick failovers, backups and rollouts](checks-of-backups-and-rollouts.md), [the faster paths](checks-of-the-faster-paths.md),
[the third design](checks-of-the-third-design.md), and [earlier builds](earlier-checks.md), with a verdict for each line.

## The requirements

| Promise | Check |
|---|---|
| A client sees no reset, and no close that the program did not make | no RST, error or early end in any record |
| No update is lost, and no answer is forgotten | one history must explain every answer and a last read |
| Each byte that a client gets, even an ACK, is from state that two machines have | nothing new arrives while both backups are frozen; ACKs never go back |
| Each stream goes on in order, with no gap | a byte that comes twice is the same; every request is answered |
| No request takes effect twice | counters rise by exactly one |
| A failover or a drain stalls a client for 3 s at most | each request's wait |
| One replica releases output at a time, and a fenced one's never arrives | a primary with output waiting is frozen for 10 s |
| With one machine of three lost or paused, the service serves | waits during single faults |
| With no majority it holds, and never diverges | two machines frozen, cut off or without power |
| A drain moves every service, and no client notices | it ends, the node is empty, and the record is clean |
| Linux programs run unmodified, with their descriptors, sockets and clocks | real servers; the same calls made natively |
| All this holds from 200 MB to 2 GB, at 4,000 requests a second | the records at those sizes |
| Heavy writers don't turn held output into seconds | a light service's waits beside three writers, on 1 Gb/s |
| A rack's primaries fail over together, and its copies are rebuilt under load | a rack of two nodes is lost |
| A fleet can have 2,400 services on 300 machines | needs `bench scale` |
| The system is written in Rust | reading the tree |

## Serving through faults

| Promise | Check |
|---|---|
| While a service is servable, no kind of request waits over 3 s, even with no fault | each request's wait |
| Once it is servable again, it answers within 3 s | waits from an outage's end |
| In `disk` mode, connections survive a power cut of two or three machines | such cuts, also after a long appended log |
| In `memory` mode, they survive a power cut of both backups | such a cut |
| A service that can't prove its last epoch holds and says why, until a loss is accepted | all memory is lost; two disks are |
| `recover --accept-loss` brings back a service whose other machines are gone | two of three never return |
| A copy with an old or empty disk catches up before it votes or answers | one disk is rolled back, also across drains |
| What was confirmed after `fsync` is on two disks, in both modes | a synced counter, read after the loss |
| No clock goes back, not even `rdtsc` | the servers report their clocks |
| Nothing damaged or partial is used, and damaged files are copied anew | bytes are changed in replicas' files and base files |
| One slow, full or failing disk stops nothing, and is used again | each in turn, on the primary |
| A file reads back as it was written, whatever a node's disk does | synced counters; checksums taken inside |
| Killing a program's or a replica's process is only a failover | each is killed from outside |
| With one machine dead, another's replica may restart; after its reboot, `--trust-disks` keeps the connections | just that |
| A gateway that is dead, paused or cut off costs no connection | each in turn, and then all at once |
| A gateway's `/health` says whether it forwards | the clients' route follows it |
| Services serve and fail over without etcd and the controllers, and `status` works | those are killed, wiped, or put back to an earlier day |
| A node that has run before starts without them | it reboots while they are dead, and another then dies |
| An etcd member that lost its disk can rejoin | it is wiped, and another then dies |
| A drain keeps three copies, and outlives its source, its target and the controller | `status` meanwhile; each of those dies |
| A lost copy is replaced unaided, and the service is `protected` again | the end of each fault |
| A node that gets SIGTERM hands over first, within 10 s | the signal, and `events` |
| No daemon panics, and no sandbox fails by itself | every machine's log |
| A primary changes only for a fault, a drain or balance | terms under load, with no fault |
| Copies are in three racks, and within memory | `status` |
| Logs and the exit status are committed, and `logs -f` follows through failovers | numbered lines |
| A program's own connections are held, and survive | a peer's record |
| Copies don't differ, and a difference is mended within five minutes | `status` throughout |
| A sandbox that fails everywhere holds, keeps its state and says why | needs a fatal input |
| Heavy writers are slowed and shown, with bounded memory and no failover | terms and `status` beside three writers |
| Rebuilds keep to their rate, and a backup that stays behind is replaced | the link's counters |
| Opened files and CPU features are the same wherever a service moves | a move over unlike nodes |
| Idle replicas send only the scrub | a capture between nodes |
| Memory, descriptors and disk use level off | `make soak` |
| Base files that nothing uses are removed within 20 minutes | needs a long run |

## Commands

| Promise | Check |
|---|---|
| `run` returns with three copies, and `status` is true, also about missing gateways | `status` against what clients see |
| No two services have one address | `run` after etcd has forgotten a service |
| `exec`, `kill`, `cp`, `update`, `stop` and `rm` happen once or not at all, and `update` keeps changed files | effects are counted across crashes |
| `cp` and `exec` need no control plane, and `cp` puts files in whole | checksums across crashes, and with etcd dead |
| `apply` touches only what changed, and a new limit needs no restart | the record across both |
| `stop` and `start` keep the files and the address, and `rm` deletes the service | those commands |
| An export is one committed instant, and a damaged one is refused | imports are read; bits are flipped |
| The original's clients notice nothing of an export or an import | the record across both |
| A new release goes on with the old one's state, node by node, and can be undone | everything is cut, and started with other executables |
| The listed calls act as on Linux, and a snapshot can't be seen | the same calls made natively |
| `--memory`, `--disk` and `--cpus` hold everywhere, and passing them causes no failover | a greedy program |
| An exit closes connections as on Linux, keeps logs and files, and follows `--restart` | the record of an exit |
| A bad request is refused with its reason, a plain `recover` changes nothing, and changes are logged by name | those commands |
| `doctor`, the alerts and the verdict on room for a lost rack are right | needs unsound machines |
| `dev` has no way out, and `dev down` leaves nothing | processes and folders afterwards |
| `make demo`, `make test` and the guides' commands work as written | a fresh machine |

## Security

| Promise | Check |
|---|---|
| Every port needs credentials, and no stranger or client causes a crash or a wrong answer | attacks, and reading the code |
| A program reaches no host, key or other service, and keeps to its address and `--connect-to` | a hostile program |
| A replica is jailed, a stolen key has only its own powers until revoked, and a token works once | a hostile replica; stolen keys |
| Certificates can be renewed, even after they expire | renewal in a running cluster |
