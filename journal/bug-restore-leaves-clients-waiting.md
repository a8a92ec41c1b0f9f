# `restore --accept-loss` reset no client that only waited

- **Showed.** A worker in `BLPOP` got no reset, no end and no job.
- **Found by** an independent check of backups, by a model.
- **Cause.** The successor resets only what it is sent. It tells the connections in its backup nothing, and has never heard of later ones.
- **Fix.** When another service goes live at an address, each gateway sends a keep-alive on every connection that the former one had left open there, five times in a minute (`gateway/src/orphans.rs`).
  The client answers, and the successor resets it. That also covers connections that are newer than the copy from which a recovery goes on.
- **Weighed.** Resets from the backup have stale numbers, which a client ignores, and could reach the original's clients from a second cluster. A gateway's own resets would end sound connections if its table were wrong.
- **Test.** `life::restores::a_restore_in_place_resets_*`.
- **Cost.** One pass over a gateway's connections for each replaced service, and five small packets for each.
- **Left.** A gateway that has restarted knows no connection that has been silent since. Such a client learns when it next sends.
