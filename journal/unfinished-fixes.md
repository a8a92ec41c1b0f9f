# Fixes that were begun, and leads

None of these is in the product: each still lacks its proof. The leads come from independent checks by models, and were seen once or only read.

## Tests that failed once

- **`restoring::restored_threads_do_not_each_wait_for_their_stacks`** had 303 page-ins, where 250 are allowed. Fourteen traced runs, eight of them crowded, had 58 to 118. `may_copy_much` depends on time, and may make `open_all` stop early.

## Drafts

- **[A queue that no primary has noticed](bug-overtaken-request.md).** The primary times a round trip to each gateway, and gives input a second, earlier date if 0.25 s of that is unexplained. Such a gateway's clients then lose bytes before a reset. Its cluster test, a gateway that restarts behind a queue of 0.6 s, also passed without it.
- **[Reset connections slow a gateway's saves](bug-restore-leaves-clients-waiting.md).** They leave the saved list until the service next sends on them.
- **[A restart waits for a core](bug-restart-waits-for-a-core.md).** After a second, a core ends with its stacks and small mappings. At `--cpus 0.1` that took 2.4 s in place of 6.2, in one run.
- **`status` repeats a cut-off replica's "no majority"** although the service serves. It should leave that out.

## Leads

- `first_to_go` ignores racks, so two of five seats that are replaced together may leave three voters in one rack for a while.
- With five replicas on full cores, a server with files waited 23 s when two machines failed at a time, and 6.6 to 9.5 s around resizes. Its 245,666 answers and Redis's were right. 890 ACKs were flagged as early in a power cut during a resize. The first was the check's own mistake, and the rest were not examined.
- `run --copy` onto nodes of e60a440 split hard links without a word. After the upgrade, an unchanged fleet file with hard links gave "1 to update", and `status` still called `kernel.modify_ldt=1` unsupported.
- A handover beside a late gateway lost 13 datagrams, on full cores.
- A restarted backup writes no `served` notes until its next epoch.

## [Corners that differ from Linux](bug-mapping-misses-growth.md)

| Case | Likely cause |
|---|---|
| `mlock` across a gap | `mapped_pages` fails before anything is marked |
| Over 1,024 locked ranges | `keep_few` drops `Locked` and `Wiped` ranges |
| A partly refused `mprotect` | `Call::protect` checks all parts first |
| `MAP_POPULATE` and `mlock` don't copy a partial last page | Neither copies `Uncopied` pages |
| A writable, executable last page gets patched | `mapping_at` shows it as read-only |
| A truncation and an append within one page | `cut_copies` keeps that page's copy |
| `pread` into a mapping past the file's end gives `EFAULT` | `Buffer::advance` fails a whole piece |
| inotify in nested removed folders | A held folder doesn't keep its parent |
