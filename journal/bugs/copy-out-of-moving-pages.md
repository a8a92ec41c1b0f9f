# `cp` out of a file in `/dev/shm` could give bytes from after its instant
Area: Disks and files

- **Showed.** In a unit test only. A page that the image was overwriting just as a view of it was read came out partly new. So a copy could be torn, or hold what was never committed, and report success.
- **Cause.** Since [a copy out reads a view](copies-out.md), its thread shares frames with the image. To write such a page, the image moves the old frame away and reuses its place.
  An export allows for that, but `Image::read` went to the place directly, as only the image's own thread may. Files on disk are not in frames, and were safe.
- **Fix.** A view's pages are read as an export reads them: through the memfd, and again if the frame has moved meanwhile.
- **Test.** `replication::a_view_read_by_another_thread_shows_none_of_the_writes_that_go_on`, in `image`. Without the fix it failed five times of five.
- **Cost.** A system call for each page of such a file that is copied out.
- **Tried against it.** Views of a primary and of a backup, read on another thread while objects were cloned, zeroed, dropped and written at random. No byte changed.
