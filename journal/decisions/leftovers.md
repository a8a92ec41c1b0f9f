# Mappings for the next child
Area: Running a program

- **Problem.** `fork`, `exit` and `wait` took four to six times as long as on Linux. A child that does nothing opens 13 windows, at six context switches each.
- **Choice.** A host process keeps its mappings when its space ends. The next space takes over each that is exactly what a fault would give it.
- **Result.** 297 to 342 µs, against 654 to 863 before and 145 to 179 natively, in three runs of about a second on four Intel cores.

| Option | Why, or why not |
|---|---|
| Fork the parent's host process | Not built. The child needs a new carrier, userfaultfd and fault log each time, and is torn down afterwards. |
| Open all of the parent's windows in one request | Not built. It saves two switches of the six, and opens many that are never used. |
| **Keep the last child's** | No switch for a window, and the last child's use predicts the next one's. |

The drafts are freed when the space ends, so a spare process holds none of the program's memory. At the next binding the supervisor compares file, offset and access, copies what a fault would have,
and protects the window again (`sandbox/src/memory/leftovers.rs`). `tests/sandbox/siblings.c` failed for each of four bugs that were put in by hand.

It does nothing for children that all stay alive, or that call `execve`: running `/bin/true` still takes 2.1 to 2.5 ms against 0.9. Nor where writes trap.

## A child that saves

Redis's save takes 1.35 times its native time in the sandbox alone (one run). Protected, with all three replicas on the same four cores, 200 MB take 4.7 s against 2.0, with p99 of 21 to 24 ms.
A trace shows the child running about half of the time, and each backup gets three times the file. So what is left lies in the cuts, and a connection that the child holds still ends over 3 s late.
