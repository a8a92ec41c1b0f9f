# Running the tests
Area: Testing

**In short.** A process and cores for each cluster test, the longest first, and the evidence at the end.

## The problem

`make test` took 29 minutes on 32 cores. It made four builds in a row, ran 54 executables one after another, and emptied the machine before each wide test.
A failure's message was far from the end of the output, which is all that CI keeps, so the causes of two failed runs were lost.

## Options

- **cargo-nextest.** Not tried. It has a process for each test, and weights, but gives a test no cores of its own and counts no memory.
- **Only a better queue inside the cluster tests' process.** It can't order tests that have not begun, nor share the machine with other executables. And one hang ends all.
- **A process for every test of every executable.** Not tried. One core each would take the races out of the sandbox's tests, and a shared pool would put the simulator beside tests that read the clock.
- **A runner of our own** (`crates/testing/runner`). Chosen. A job is one cluster test or one other executable, and has cores, memory and perhaps the real disk to itself.

Wide jobs start first, while the machine is empty, and then the longest. A small job may take cores that a wide one waits for, if it is expected to end in time.

The runner must know a job's needs before it starts, but they are written in the test. So `tests/timetable.txt` has them, and a test that finds itself with too little
exits, and is queued with what it asked for. That is no retry: a test that has failed is never started again. A stale timetable only costs time.

## The first whole run

On 32 cores, beside builds at idle priority and with guessed times, it took 1,074 s: 2,689 tests passed, 13 failed and one was skipped. Each failure had its message.

| Failures | Cause |
|---|---|
| 10 | Changes to the product that were hours old, and had not met the whole suite |
| 1 | [An unreadable sector](../bugs/unreadable-sector-stall.md). It was the only wait of over 3 s without a mark |
| 1 | A case of CPython's that [timed our own restores](narrow-excuses.md) |
| 1 | `campaign::a_skipped_dirty_page_is_caught` hung for the runner's 15 minutes. By its threads and traces, the round looked for ever for a process of a sabotaged program to kill. A round now ends after ten episodes that strike nothing |

The jobs held their cores for 950 s of the whole machine: 578 for those with four cores, 188 for the 253 with two, and 185 for eight wide ones.
Tests that judge no wait have two cores, which saves up to 190 s. After that run, 104 tests with a light load, whose longest wait was under 1 s, went to three, which should save 55 s.
Both are harsher than four, and these tests must pass on a machine with two cores anyway.

## Whole runs with the third design

| Commit | Beside | Result | Causes |
|---|---|---|---|
| 48fbbcd | builds | 2,732 passed, 4 failed; 1,017 s of tests | Two marks looked for a link without its `../`. A forged heartbeat lacked a new field. One test read `status` during a restore. |
| 9daa2d0, on 20 cores | builds and other tests | 2,801 passed, 6 failed | The simulator found that a renamed private gateway's clients were never reached. The messages' fixture was stale. A huge base file's one sync held up the log for a second at a time. |
| 0a4ae81 | a checker that filled four cores | 2,842 passed, 4 failed; 1,009 s of tests | The huge file again, before its fix. The forged heartbeat lacked another field. Pre-votes that were kept for 250 ms hid a planted bug. `either_gateway_of_a_pair_*::full_size` was overloaded before its first fault, and took 1.9 times its usual CPU, as did the jobs before and after it. We infer that the checker had its cores. |
| 745a024 | builds, in its last third | two tests failed | `a_rack_that_flaps_*` [killed a node before it had reported](../runs/changed-tests.md#a-rack-that-flaps). [A stop overtook the replay](../bugs/stop-before-the-replay.md). |
| c980ca9 | builds, which kept all cores busy | 4,094 passed, 3 failed; 1,391 s with the build | The new allocator kept freed memory. A node fetched a shared file twice: by the code, its own slow sync passed for a stalled source. A primary logged that it did without a gateway, and was rebooted about 8 ms later, when by the code no backup knew yet; it now says so once they do. |

## Beside the builds

The lints, the release build and that of the last release took three minutes in which no test ran, and the 258 tests that judge no wait left most of their cores idle.
Those now run together, with the builds at idle priority. No timed test started before the builds had ended. Optimizing the command and its tests took 105 s of the test build's units, and `control` 92, so they are now optimized less.

## Towards 18 minutes

From a fresh clone it then took 1,140 to 1,200 s. Untimed tests ended at about 315 s, the release build at 345 to 390, and the timed tests took 750 s more.
By the timetable those hold their cores for 746 s of the whole machine, so a better order gains nothing. A second in every cluster test is worth 50 s.

| Change | By itself | In a whole run (inferred) |
|---|---|---|
| Once the last untimed test has started, the runner moves the builds' threads to four cores, and timed tests get the rest | seen with a stand-in for the build | 40 to 80 s |
| etcd's members start one after another | 22 clusters were ready after 1.69 s on average, and 2.1 at worst; before, 2.63 and 4.0 | 45 s |
| The documentation's tests run beside the others, and not before them | they take 13 s of one core | 13 s |
| The release build has niceness 15, and not 5, beside the tests' own build | not measured | |

The starts took 1.5, 2.2 or over 3 s. A new member of etcd asks each other one whether it is already known, and waits a second for one that listens but is itself still asking.
The members' logs showed those steps of a second; the cause is inferred from them, and from the cure.

The whole run then took 1,095 s, with 105 s of CPU time stolen, and missed the 1,080. The first tests began after 126 s, and the timed ones after 368 s, which took 727.
The builds had ended after 306 s, before the untimed tests, so confining them gained nothing in that run. Two tests failed: `scale::a_small_fleet_*` sampled no unprotected service, and
[`a_recovery_drops_the_unread_input_*`](../runs/changed-tests.md#since-e60a4401) waited out its 90 s.

Looked at, and left:

- Mounting a test's disk takes 0.18 s, and taking the cluster down 0.23 s.
- `run` takes 1.7 s. Half a second is the program's probation, and about as much the survey of the system's files. A user waits for both, so the tests should too.
- The sandbox's tests use 1,010 s of CPU time, mostly for a restore at every call, and kept six of eight cores busy.
- Fewer cores for timed tests would take their margin.

## A freeze inside a marked test

At 22fe8d47, all nodes were paused for 40 s in the middle of `shortages::a_service_goes_on_with_200_ms_*::small`, which is marked for another bug. It failed: "a client waited 41.8s, which is not the known bug's doing".
