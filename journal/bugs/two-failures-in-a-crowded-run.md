# Two tests failed once in a crowded run
Area: Testing

Both were found by `make test` on 20 cores, while the machine's other cores were full. Neither cause is proved.

- **`power::a_write_that_no_disk_has_synced_*`** found an answered text on fewer than two disks. It passed when run again with its seed. It searches the disks' bytes, and an epoch is compressed, which can take four bytes out of a random text. That is the likely cause, but the test ended before it could show whether the write had survived, and the disks were not kept.
  It now searches for any twelve characters of each text, which is stricter for the one that must be on no disk. It judges the count last, so that a real loss would show as such.
  An independent check, by a model, saw compression split the text in 3 of 857 tries, and judged the new test as strict as the old.
- **`life::false_starts::run_starts_over_elsewhere_*`** failed in its setup: one node fell silent a second after its start, before any fault, with no word in its log or the kernel's. Process ids were wrapping quickly, so a signal that was meant for an earlier process could have ended it. A hang of the daemon is not ruled out.
