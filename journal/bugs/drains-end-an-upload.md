# `cp` and `update --copy` failed if two nodes were drained during the upload
Area: Commands and control

- **Showed.** "can't send files to s (n3 has no replica of that service), and nothing has changed", though no machine had failed.
- **Found by** an independent check of recovery, by a model.
- **Cause.** The command wanted a majority of the members that the service had at [its only look](upload-to-a-dead-primary.md), and sent nothing to newcomers.
- **Fix.** It counts the members of its latest look, and sends to the new ones if too few have the files. It looks once more before it fails. Once the members have changed, it waits for no node that has left or is down.
- **Test.** `uploads::an_update_sends_its_files_*`.
- **Cost.** None beyond those looks.
