# An independent check of the manual, and a run of the conformance suites
Area: Independent checks

**In short.** The manual led from nothing to a service, and through each task, with no loss. The suites found no wrong result.

An independent check, by a model that had written neither the code nor the manual. It used the package of the release build of 09e22826, on four crowded cores.
Each machine was a network namespace with a small root of its own. None had systemd, so the daemons were started by hand, and the package was unpacked.

## What held

| Task | Result |
|---|---|
| Three machines and a gateway, by `init`, `token` and `join` | Each step worked as written |
| A crash of the primary's machine, with its etcd member and control daemon, under 1,000 requests a second to Redis | 29,557 answers were checked. No reset or wrong answer, and the longest wait was 186 ms |
| The upgrade from 0.3 under that load, with `maintain`, up to `renew` | 54,916 answers, no reset or wrong answer. The longest wait was 684 ms, while the only gateway restarted. The package's `preinst` refused a gateway without a realm |
| An etcd member's `--rejoin` | It came back |
| An encrypted backup, and a restore in place | The earlier value came back. A missing key, a time too early and a missing `--accept-loss` were each explained |
| A rewind by the archive, as a copy and in place | Both had the value from before a `FLUSHALL` |
| The runbook: two machines lost, no gateway, an exit, a refused drain | `status` said what the rows say |
| 12 variants of a fleet file and 25 of a file of variables, as editors save them | None was misread. Quotes and comments in a value drew the documented warning |

The promises, the fault model and the limits had lost nothing in the manual's rewrite.

## Mended

- `init` aborted when its reader had left, as with `| head -3`, and left half a cluster. It now prints last. Other commands that print a line may still abort so.
- A refused drain didn't name `maintain`, which is all that three nodes can do. `maintain` spoke of "seats".
- The manual made a gateway's `clients` sound like a filter, and the runbook sent its reader there. A client outside them is served.
- A new gateway is `out of touch` until its machine forwards, which the first steps didn't say.
- The promises said that a few open bugs can cost an answer, and the known issues that none loses an update.
- The steps of an upgrade had lost which calls wait for its end, and when a service lacks `kernel.modify_ldt`. They didn't name `announce`, or what a node does while a newer package lies beneath it.

## Conformance

[The table](../../docs/reference/compatibility.md#other-projects-tests) has the figures. Up to three suites ran side by side, with 4 to 10 jobs each, for 2 to 13 minutes each.
Beside the run at 28dbb621, which had another host:

| Failures | Sandboxed, then | now | With restores or failovers, then | now |
|---|---|---|---|---|
| CPython | 7 | 0 | 10 | 0 |
| libuv, both sizes | 0 | 0 | 1 | 0 |
| Open POSIX | 4 | 3 | 10 | 6 |
| Open POSIX, i386 | 3 | 2 | 4 | 5 |
| Redis, then at e60a4401 | | | 6 | 1 |

One failure was not on the list: `mmap/24-1` with restores, in both sizes. It maps until it is refused, and `vm.max_map_count` has risen from 65,530 to 1,048,576.
That takes 3.8 s of CPU with no restores. With one every 50 ms, each of which makes all mappings anew, it had used 24 s when it was ended. With 65,530 it takes 1 s.
Listing it as a known failure would have ended its check, so the suites give the sandbox the host's limit. Only that case was run again, and passed in both sizes.

**Not tried:** the systemd units, `apt install`, BGP, and a restore into a new cluster.
