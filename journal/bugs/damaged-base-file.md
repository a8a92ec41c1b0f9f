# A damaged base file was served, replicated and exported
Area: Disks and files

- **Showed.** With one bit flipped on one running node, the program read a wrong byte, a write beside it made that permanent on all three disks, a library crashed the
  program, and an export could not be imported. A file that both backups had lost was never missed.
- **Cause.** A blob was hashed only when a replica started, and was trusted from then on. Only a new epoch or a copy ever fetched one. A failed `fsync` of one was just repeated,
  which Linux lets succeed.
- **Fix.** There is one way to a blob's bytes, and it checks each 16 kB (`image/src/blobs/reading.rs`). A large blob's checksums lie beside it; where they are missing, as for
  blobs of an earlier release, they are made again from the hash. Processes map a checked copy in memory, so no mapped page is left that a disk could change.
  Whoever finds damage removes the file, as does the daemon's scrub. A replica that misses one steps down, acknowledges nothing, and fetches it from the others; it keeps its store.
  After any sync but the first, a blob is read back past the cache, and written again if it differs.
- **Test.** All of `base_files::`, such as `base_files::a_damaged_base_file_is_neither_read_nor_replicated_and_is_fetched_again`;
  `blobs::a_blob_whose_sync_has_failed_is_durable_only_if_the_disk_gives_it_back` in `image`.
- **Cost.** Primaries no longer share their libraries' pages: each holds what its program has touched, in parts of 512 kB, and copies them again after a promotion. Beyond 256 MB or `--memory`,
  whichever is more, the copies are dropped and made anew, so random reads of a larger mapped file are slower. Speed was not measured. A service holds if a base file is lost on all three nodes, even one that it
  no longer uses. Format: a file `HASH.sums` beside each blob over 256 kB.
- **Tried against it.** Damage met by a shared or private mapping, `truncate`, `sendfile` and `exec`, on one disk and on two; three files on three disks at once; and a rebuild beside a damaged copy. No wrong byte came, and no wait was over a second.
  A `cp` out that meets the damage fails, and succeeds when it is repeated.
