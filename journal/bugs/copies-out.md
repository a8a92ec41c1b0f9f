# Copies out of a service could kill its primary, or fill its node's disk
Area: Disks and files

- **Showed.** Twenty-four `cp`s of one small file at once got a primary with 200 MB killed for want of memory. A sparse file of 1 GB, under `--disk 16M`, was written out in full to the node's data folder.
- **Cause.** Each request copied the whole heap into a private image, and wrote the whole archive to a file before any of it was sent.
- **Fix.** A request reads a view that shares the image's pages. One at a time lists its files, and then lets go of everything but those. The archive goes through a pipe, in frames,
  so that one which breaks off is an error for the operator.
- **Test.** `files::many_copies_out_at_once_take_no_copy_of_the_heap` and `files::a_copy_out_is_streamed_and_fails_if_its_replica_ends`
- **Cost.** A copy under way now fails if its replica's process ends. A slow reader keeps the old pages of the service's files on the disk for as long as it reads.
