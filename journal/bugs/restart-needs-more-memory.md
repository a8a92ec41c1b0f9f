# A restart needed three times the memory that replicas ran in
Area: Disks and files

- **Showed.** Twenty heavy writers and a light service ran in 1.3 to 1.7 GB on each node. After a power cut they needed over 4 GB, and Linux killed 13 to 21 replicas.
- **Found by** an independent check of one machine at its limits, by a model.
- **Cause.** A start held the whole log in memory before it applied any of it. A heavy writer's is up to 256 MB, for an image of 17.
- **Fix.** The scan holds 4 MB of payloads, or an eighth of the checkpoint's size, and notes where the others lie (`image/src/store/payloads.rs`). The log's end stays in memory, as much again but at most 16 MB. The committed entries before it are read again, and applied as part of the load.
  The replica starts from their mark, as if a checkpoint had been made there. A small image has one thread for the scan, since each holds a segment.
  A backup that loads in the background goes ahead of other loads once 64 MB of new entries wait for it.
- **Weighed.** Mapping the segments would need no second reading, but they are written over while peers still want their entries, and a failed read would be a signal.
  Taking turns would bound the machine's memory, and leave each replica needing more than it runs in.
- **Figures.** Six writers and a service of 100 MB ran in 490 to 650 MB on each node, on three crowded cores, one run each. Release 0.4 reached the machines' 1,028 MB, and 9 replicas were killed.
  With 16 MB held, the peak was 850 to 870, and with 4 MB it was 730 to 840. That is still up to half as much again. Each starting replica has a segment in memory, and the rest was not traced.
- **Test.** `long_log` in `hosting`, which measures the process's peak.
- **Cost.** A long log is read twice. That is probably why a busy service of 200 MB now waits 1.9 to 2.0 s after a restart of all its machines, against 1.3 to 1.4, in four runs each. A replica with a small image applies it before its first hello, and not after. A peer that lacks more than that end gets the lines that have changed, and not entries.
- **Left.** If an entry can't be applied yet, for a lost base file or a disk that takes no files, the whole log is held as before. So is that of a kept copy, or of files that were set aside, while it is read.
  With a small image, that second try comes after one sync of the disk, however slow that is.
- **Our mistake.** At first a load in the background also gave up after a second, which ended its process before the others had rallied. An independent check, by a model, saw one slow disk hold a service for 14 to 19 s. Such a load now waits. Test: `a_load_in_the_background_waits_*` in `image`.
- **Akin.** A load that hashed base files for 30 s counted as halted. Each file now counts as progress.
