# Failures found in the node
Area: Replication

- **Problem.** Slow cuts starved the program, `cp` missed recent writes, and a node with a primary could not be paused.
- **Choice.** Bound the share of time in cuts, commit before copying, and count waiting threads as still.
- **Result.** All three are mended, each with a test.

**Slow cuts starved the program.** Redis with 200 MB at 4,000 requests/s, on a machine busy with other work, reached a median
latency of 1.8 s, with its replica process using a whole core, most of all in comparing pages. Epochs ended on a fixed grid, so
nothing kept a long cut from being followed at once by the next. The program now runs for at least as long as the last cut stopped it; the next runs
gave medians of 51 and 74 ms, though on a less busy machine. It has since been given three times as long.
Test: `slow_cuts_take_at_most_a_quarter_*`.

**`cp` returned a folder without a file that had been written.** An epoch is cut only when output waits or much is dirty, and
`cp` reads committed state, so a silent program's small writes never showed. A primary now commits an epoch before it
answers. Test: `files_that_a_silent_program_wrote_can_be_copied_out`.

**`dev fault pause` hung on any node with a primary.** A sandboxed thread that waits for its supervisor sleeps killably, and Linux
never counts it as frozen. The local cluster now accepts such threads as still. They also count towards the load average.
Test: `a_paused_primary_is_replaced_and_wakes_as_a_backup`.
