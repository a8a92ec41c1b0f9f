# `cp` into a service whose primary's disk is full waits in vain

- **Showed.** With the primary's file system really full, `cp` had not ended after 30 s. By the code it gives up after 60, and blames a missing file.
- **Cause.** The files reach both backups, which is enough for the command to go on. The primary can't take them, and refuses the request. Its log has room, so nothing tells it to make way.
- **Open.** Nothing has been tried. The primary could count the files as lost, and then make way as it does for [a base file](bug-damaged-base-file.md) that it lacks.
- **Test.** `disks::a_file_can_be_copied_in_while_the_primarys_file_system_is_full`.
- **Cost.** The command's time. The service goes on, and nothing in it changes.
