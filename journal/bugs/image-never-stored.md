# A restarted backup with a slow disk never caught up
Area: Replication

- **Showed.** A backup whose syncs took 150 ms was restarted under 200 requests a second. It copied the image at once, and stored nothing more. The service stayed `degraded` until the load ended, in 8 runs of 8.
- **Found by** an independent check of the core.
- **Cause.** An image is stored only when no sync is pending. But the primary says every 100 ms how far the others are, and a disk that is behind saved that each time, with a sync.
- **Fix.** While an image waits for the disk, such news waits too. It is still written ahead of the image (`replica/src/disk.rs`).
- **Test.** `a_slow_disk_takes_its_copy_*`, in `replica`.
- **Cost.** That news reaches such a disk one sync later.
