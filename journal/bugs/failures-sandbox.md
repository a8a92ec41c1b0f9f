# Failures found in the sandbox
Area: The kernel and memory

- **Problem.** With 400 runnable processes, a program made no progress.
- **Choice.** Keep more host processes, and give a new one a longer first turn.
- **Result.** They all finish, also with the limit lowered to 128.

**400 runnable processes made no progress.** A sandbox kept at most 256 host processes, and destroyed the idlest
to make another. Each new one spent its whole 2 ms time slice faulting its memory back in, and was destroyed
again before its next turn. A thread's first slice in a new process is now 20 ms, the limit is about 1,000,
and idle processes no longer slow every trap (see `trap.md`).
Test: `more_processes_than_the_host_keeps_all_finish`, which lowers the limit to 128.
