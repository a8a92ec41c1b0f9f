# What real programs found
Area: The kernel and memory

- **Problem.** Real programs need things that no test in C had asked for.
- **Choice.** Run Go, Redis's own suite and Debian's servers, and mend what they meet.
- **Result.** The entry lists each failure and its cause.

**Every Go program died of SIGSEGV before its first instruction of `main`.** Our vDSO had symbols and no versions.
glibc accepts that; Go's runtime walks the version definitions without checking that there are any. The vDSO now
defines `LINUX_2.6`. No C test could have shown it. Test: `programs::go_survives_a_crash_and_a_drain`.

**One service could not call another.** A primary asks the gateways which of them reaches an address, and none claimed
a service's. A gateway now claims every address in its table, and hands such a packet on once it has passed the fence.
Test: `outbound::a_call_from_one_service_to_another_outlasts_the_moves_of_both`.

**A 32-bit program given to `run` was refused without a reason,** since the console of a program that never started is
thrown away. The launch error now says it. Test: `unlike::what_cannot_be_replicated_is_refused_by_name_when_it_is_asked_for`.

**Two of Redis's own cases failed every time.** They send UNSUBSCRIBE on a new connection and at once PUBLISH on an old
one. We first blamed the two gateways for reordering them, but it was the same with one. `epoll_wait` listed ready
files by the age of their interests, where Linux lists them in the order of their news. Candidates now carry that
order. It isn't saved, so that a request still dirties no record. Test: Redis's `unit/pubsub` in `make conformance`.

**xinetd never answered.** It raises its limit on descriptors to the hard one, and closes each in turn, at the start and again for
each connection. Our hard limit was a million, which is a second on Linux and a minute here. It is now 65,536, like the soft one.

**`BGSAVE` never ended under load.** On a machine that the load nearly saturated, the child had not saved 1,024 keys after 94 s.
See [background work](../decisions/background-work.md).

**`mmap` took longer with every mapping,** since the search for a gap passed all that lay above it. POSIX's `mmap/24-1`, which maps
until it can't, ran out of time. The search now goes on from where the last one ended.
