# The guide to moving in could start a service on old data
Area: Commands and control

- **Showed.** With a snapshot as the root, the page's `cp data depot:/var/lib/dispatch` found a folder there, and put the last data in `/var/lib/dispatch/data`. Every command succeeded, and clients got the snapshot's. A second try did the same.
  `cp` also refused a folder for one FIFO or one name in Latin-1, and going back lost FIFOs, and folders' set-group-ID and sticky bits.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The steps held only where no destination existed. Neither `rsync` nor `cp` deleted a stale log, and `back` had the same fault.
- **Fix.** The page removes each destination first, and gives `rsync` its `--delete`. Scripts have the old command, so a staged service no longer nests a folder unasked (`kernel/src/fs/staging.rs`). If the copy has every file that the folder has, the result is exactly the copy. Otherwise it is refused, with both ways on. `cp` carries the rest.
- **Test.** `life::moving_in`, which follows the page twice, from a root with old data and a stale log.
- **Cost.** `cp FOLDER NAME:/etc` needs a last `/` in a staged service. Release 0.4's command refuses a folder with a FIFO on the way out, and the new one refuses it, or a name in Latin-1, for that release's nodes.
- **Not built.** Always replacing the folder would have `cp conf.d depot:/etc` delete `/etc`. Files still lose their set-ID bits on the way out, since a program chose them.
