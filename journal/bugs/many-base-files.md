# Many base files stalled clients, and rebuilds were given up
Area: Disks and files

- **Showed.** While `cp` brought in 20,000 small files, a client waited for up to 21 s. A new replica with 50,000 files took so long to sync them that it was replaced.
- **Cause.** The log's thread asked the daemon to make each blob durable, one at a time and with four syncs, even if that had just been done. Every checkpoint after a restart did it again.
- **Fix.** A request names up to 1,024 blobs. Those that the pool has noted as synced are skipped, the others are synced by up to 32 threads, and the folders once. A checkpoint syncs none.
- **Test.** `blobs::a_blob_is_synced_once_however_many_ask_for_it`, in `image`.
- **Cost.** None known.
