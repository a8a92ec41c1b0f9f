# A replica could have its daemon read any named pipe
Area: Security

- **Showed.** In a unit test, a descriptor that only named a pipe (`O_PATH`) was taken for a base file's contents. A replica can get one for any pipe that it sees in `/run`, even one that only root may read.
- **Cause.** The daemon opens the pipe anew, so that [it can't be made to block](marker-lock-left-behind.md), and did so with root's rights.
- **Fix.** The descriptor must itself be open for reading.
- **Test.** `blob_requests::tests::a_pipe_is_read_only_for_one_who_could_read_it`
- **Cost.** None.
