# Laying out code by a profile
Area: Running a program

**Goal.** Cut a request's CPU in every part at once. [Two rounds on data](cold-calls.md) left a profile in which no load stood out, and time lay evenly over the code.
An epoch runs a long path once, after the program and the host have had the caches. So we guessed that fetching instructions is the cost. The machine had no hardware counters to confirm that.

**Decision.** Release builds use the compiler's profile-guided optimization, with a profile that is kept in the repository: `scripts/release.profdata`, 0.9 MB when compressed. `make profile` renews it.
- `scripts/rustc-with-profile` adds the flags, and only to release builds. Cargo has no stable way to set flags for one of its profiles.
- Building needs nothing but the usual toolchain. A function that has changed since the profile, or a missing profile, costs only speed.
- A function is known by its symbol. So the script fixes the hash in symbols, and each crate is one unit of code.
- `scripts/profile` reads the counters out of running processes, since jailed replicas can't write them. It runs six benchmarks, most of the time on the target's load.

**Measured** side by side on the same cores of a crowded machine, at 3,000 requests a second, against the same source with link-time optimization alone. In µs a request:

| | Program | Primary | Backups | Median latency, ms |
|---|---|---|---|---|
| The target's program | 78.7 to 64.6 | 95.3 to 82.1 | 46.0 to 38.0 | 10.2 to 8.8 |
| Again | 82.5 to 69.0 | 89.7 to 79.8 | 44.4 to 39.9 | 14.1 to 9.9 |
| Redis, which that profile had not seen | 48.2 to 42.5 | 82.2 to 65.5 | 37.0 to 30.0 | 9.2 to 8.1 |

**Cost.** Building the replica took 16.5 CPU-minutes where it took 15, and fewer of them run in parallel. Each renewal adds 0.9 MB to the repository. The gain fades as code changes.
A release build shows no warnings: `make lint` does.

**Noticing that.** `make profile-check` samples a short benchmark, and counts the time in Rust functions outside the hot section. That was 44% at c8f850c, whose profile was from 9bff760, and 11% just after a renewal, in one run each. It fails above 20%.
The compiler's own warnings were weighed instead, but they miss a function that has been renamed. CI doesn't run the check, or each change to a hot function would need a renewal.

**Alternatives.** BOLT, or making the profile in every build, would need root and more tools wherever a release is built. Marking cold paths by hand would not order functions.

**Tried.** Prefetching the hot functions in each epoch gave no clear result. The program went from 74.9 to 65.7 µs in one run, and from 53.1 to 65.9 in the other. The primary gained in neither.

[Later trials](cold-rounds.md) moved cold blocks out of hot functions, and tried plain loads and huge pages for code.
