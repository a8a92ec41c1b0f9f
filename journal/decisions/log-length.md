# How long the log may grow
Area: Epochs

- **Problem.** A checkpoint was due when the log reached half of the image. So a quiet server of 2 GB could have a gigabyte of small epochs to read and apply after a power cut.
  And a heavy writer of 256 MB had its whole image written three times a second.
- **Choice.** An increment is due after 128 MB or a sixteenth of the image, if the last checkpoint is 10 s old. Within a second of one, the log may reach 256 MB.
- **Result.** By arithmetic, such a server's log is an eighth as long. **A restart with it was not timed.** The writer shipped 405 and 407 MB/s, against 402 and 359.

The machine is that of [patching late](patching-late.md).

The old rule dates from whole checkpoints. [An increment](incremental-checkpoints.md) takes about a tenth of its log. A chain holds 32, so a whole image now follows after twice its size in log, not five times.
A checkpoint is overdue as late as before, so that replicas still write their whole images in turn.

A log whose batches average over 512 kB no longer has its next segments filled with zeros, which wrote a growing heap's bytes once more. Fills of 500 MB on a shared disk took 2.4 and 2.2 s, against 2.0 and 2.9: noise.

## Loading

Just after a fill of 1 GB, three replicas on eight cores loaded in 1.0 to 1.2 s, and one was promoted 0.6 to 0.7 s later. Most of that CPU goes to the host's finding memory, about as much for the log as for the checkpoint.

- **Huge pages for the log's buffers lost:** 1.5 to 2.3 s in two runs.
- **Not taken: skipping a segment whose first block is old.** It would spare reading the spare ones. But a disk that had lost just that block's write would then hide the later batches, and so the damage.
- **Not built: starting the program before its pages are read.** Nothing else keeps a large heap within 3 s.
