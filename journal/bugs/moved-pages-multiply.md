# A service of 45 MB needed 2.6 GB on a new replica
Area: Disks and files

- **Showed.** 64 forked workers had each moved an inherited table of 40 MB. A new replica was killed for want of memory again and again.
  Each checkpoint took 2.7 GB, and after a power cut none of the three could load its own.
- **Found by** an independent check of storage, by a model.
- **Cause.** An export found shared frames only at the same page of a relative, and had no item that could name another.
- **Fix.** Since state version 3 it finds them at any page, and sends `ShareFrom` (`image/src/relatives.rs`).
  For what version 2 has written, the importer joins equal pages within a family, once clones have brought 256 MB (`image/src/image/repeats.rs`).
  No object may have a frame twice, so a table of equal pages keeps as many frames as one object needs.
- **Test.** `moved_pages::*` in `image`. In one trial, this build answered 8 s after starting on the checkpoints of 2.7 GB that the last release had written.
- **Cost.** Such an import of version 2 hashes each page, and needs up to 256 MB and one process more for a while. An image that is still of version 2 still writes and sends each page for each address.
- **Not taken.** Charging the program for moved pages. Linux doesn't, and what is already stored would stay out of reach.
