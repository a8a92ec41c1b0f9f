# `cp` out of a service put a regular file in the place of a device
Area: Commands and control

- **Showed.** With a twin of `/dev/null` or a FIFO as the destination, `cp` succeeded, and that was gone.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The copy is renamed into place, and only links and folders were looked for there.
- **Fix.** A device, FIFO or socket is refused, as the destination or anywhere in it, before anything is replaced.
- **Test.** `nothing_takes_the_place_of_a_fifo`, in `understudy`.
- **Cost.** One more `stat` for each file.
