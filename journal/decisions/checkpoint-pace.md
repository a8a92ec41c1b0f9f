# How fast to write a checkpoint
Area: Epochs

- **Problem.** On a full machine, runs that met checkpoints had p99 of 40-220 ms, and others 17-19. Each of 24 replicas wrote 200 MB as fast as half the disk's time allowed, and they fell due together.
- **Choice.** Write a checkpoint eight times as fast as the log grows, and no faster. Write none for up to 256 MB of log that has only made the image larger.
- **Result.** On a quiet Zen 3 machine, runs with checkpoints had p99 of 21-45 ms, against 20-22 without. They still cost a twentieth of the CPU while they last.

A checkpoint is due when the log is half its size. At eight times the log's rate it takes a quarter of that period, so a service's three replicas can take turns and be done in time,
whatever the load. A quiet service writes 16 MB/s. A log that gets long again meanwhile hurries it, as before.

Filling a heap used to write a checkpoint each time that the image grew by half, which is three times the heap in all, to save little. Excusing all growth was wrong, though:
a restart reads the whole log into memory first, and applies it only after an election. So at most 256 MB is excused.

Not built then: checkpoints of only the pages that changed (see [what came of it](incremental-checkpoints.md)). By the load's keys, about a third of the pages change in a period, so they would save two thirds. A longer log would halve the cost too, and double the time to load after a power cut.
