# `MADV_REMOVE` freed none of a service's disk
Area: The kernel and memory

- **Showed.** A queue in a sparse mapped file freed each consumed part with it. With `--disk 64M` the program died of `SIGBUS` after 60 MB.
- **Found by** an independent check of files and mappings, by a model.
- **Cause.** The call zeroed the pages, and left them allocated to the file.
- **Fix.** It punches a hole, as `fallocate` does.
- **Test.** `files::removing_mapped_pages_frees_their_room`, in the sandbox's tests.
- **Cost.** The file's mappings fault again after each such call.
