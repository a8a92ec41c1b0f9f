# Fuzzing by coverage
Area: Testing

- **Problem.** The seeded random tests don't learn which inputs get deeper.
- **Choice.** libFuzzer drives ordinary tests, which otherwise replay its corpus. One generator serves seeds and fuzzer alike.
- **Result.** Seven fuzzers, a quarter of an hour each, found one bug: a few kilobytes of an image could fill the disk.

`cargo-fuzz` wants a crate of its own, which would have needed copies of the fake host, the TCP script and the model of an image.
All it adds on a stable compiler is four flags, so `scripts/fuzz` passes those itself. There is no address sanitizer.

Each had one job at the lowest priority, on a busy machine:

| Fuzzer | Runs | Edges | Found |
|---|---|---|---|
| system calls | 90,049 | 19,575 | nothing. It was still reaching new code at the end |
| executables | 769,786 | 4,366 | nothing |
| TCP segments | 287,404 | 4,350 | nothing |
| epochs | 823,147 | 2,024 | nothing |
| chunks of copies | 5,756,991 | 917 | nothing |
| tunnel openings | 5,232,699 | 1,814 | nothing |
| layers of images | 6,317,032 in 12 minutes, and 22,679 in 3 more after the fix | 1,676 | the sparse file |

**The sparse file.** A tar member can claim any length of holes, and a blob stores them as zeros. The fuzzer found that by filling the disk
that it ran on. A layer's sparse files may now come to 64 MB (`a_sparse_file_is_not_blown_up_without_limit`), and that fuzzer has a limit on
the size of files. A layer that is only very well compressed can still expand a great deal.

**A false alarm.** The fuzzer of epochs ran out of address space in its first second. Each image reserves about a terabyte, and one that is dropped
gives it back 20 ms later. The target now waits for that.

Nothing fuzzes what a sandbox hands to its replica, or the messages between replicas, by coverage.
