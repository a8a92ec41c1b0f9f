# A lost operator's machine blocked all later takeovers and restores
Area: Commands and control

- **Showed.** A takeover's machine went off while it read two copies. The repeat still hung after 100 s.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** An export holds one of two turns until its reader has all, with no limit.
- **Fix.** The archive gives up after 20 s, and so does a replica whose export holds its one private image. Daemons probe operators' idle connections, so that a lost one's requests leave the queue.
- **Tried.** The first version took 44 s: a buffer tried again as it was dropped. A writer that has given up now stays so.
- **Test.** `sites::points::readers_that_have_stopped_*`.
