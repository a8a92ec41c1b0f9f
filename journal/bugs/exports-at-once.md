# Several exports of a holding service could kill its best copy
Area: Disks and files

- **Showed.** Sixteen exports at once, of a service with 400 MB that had lost both backups. All failed, and the replica ran out of memory. In `memory` mode that was the end of the only current copy.
- **Cause.** While a service holds, an export applies the rest of a replica's log to a private image. [Copies out](copies-out.md) took turns at that, and exports did not.
- **Fix.** Whoever makes a private image waits until the last has been dropped.
- **Test.** `service::whole_log::tests::there_is_one_private_image_at_a_time` in `replica-process`.
- **Cost.** While a service holds, an export that is read slowly keeps other exports, and `cp`, waiting.
