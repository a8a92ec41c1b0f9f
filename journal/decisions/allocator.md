# The replicas' allocator, and huge pages
Area: Epochs

- **Problem.** A replica's threads shared one glibc arena, since only the first can give all of its memory back. That had seemed to cost [a fifth of a heavy writer's rate](cut-in-place.md).
  In a busy primary, `malloc` and `free` took 5 of 92 µs a request.
- **Choice.** `mimalloc`. A quiet or heavy replica gives back what is free, and one that serves many requests gathers its heap in huge pages (`replica-process/src/heap_trim.rs`).
- **Result.** The allocator by itself gained less than I expected. Huge pages take about 6% off the primary, and 4% off the backups.

All figures are from an AMD Zen 5 guest whose other cores were saturated by compilers. Like runs differ by a tenth or more, so each pair below ran at the same time on the same cores.

## What each gained

| | glibc, one arena | `mimalloc` |
|---|---|---|
| Whole pages shipped, MB/s, in turns on eight cores of their own | 224, 232 | 278, 240 |
| The same, on cores that compilers shared | 257, 208 | 258, 230 |
| Primary and backups, µs a request, one pair | 87.2 and 39.7 | 76.9 and 38.6, with a seventh fewer epochs |
| Heap of an idle replica of 4 MB, in MB | 3.5 to 6.0 | 6.3 to 6.8 |

| The threaded server at 2,500 requests a second: two pairs | small pages | gathered in huge ones |
|---|---|---|
| Primary, µs a request | 121.0, 114.7 | 115.3, 106.0 |
| Both backups | 53.0, 51.5 | 50.8, 49.8 |
| Memory of all three, MiB | 1,093, 1,109 | 1,182, 1,188 |

## Options

- **`mimalloc`'s own huge pages** gained about as much, and made an idle replica's heap 20 MB. A fault would also wait while one is zeroed, which took 1.5 to 8 ms in this guest.
  So faults never get them, and a thread calls `MADV_COLLAPSE` from the second busy period on.
- **Huge pages for the image and the live pages** were only probed: a comparison took 0.85 µs with them, and 0.91 without. A new page took 4.0 to 6.2 µs, against 5.0.
- **`jemalloc`** was not built. It needs `configure` and `make` in every build, where `mimalloc` is one C file.

The kernel is a second copy of the replica's executable, and must keep its own heap. So the allocator asks a flag that only the host's start-up code sets.

## What went wrong

- The first huge pages gained nothing in three pairs. Rust allocates before `main`, so the region that `main` reserved for them was the second, and stayed empty.
- `offenders_are_throttled_and_nothing_stalls_grows_or_fails_over` failed: a primary reached 74 MiB, where 72 are allowed. With every free page returned at once its heap was 13 MB, and otherwise up to 53.
  `mimalloc` keeps a block whole unless it shrinks by half, so epochs in the log kept their spare room. Mending that left up to 42.
  The rest was freed buffers, which a shorter `purge_delay` did not bring back any sooner. So a heavy replica now asks twice a second, and gets no huge pages.
  In three runs of that test, primaries then peaked at 53 to 59 MiB.
