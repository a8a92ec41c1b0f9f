# A failover during `cp` left an earlier copy half old and half new
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** `cp app:/data FOLDER` was repeated, and the primary lost its power. The command failed, but had replaced some of the earlier copy's files.
- **Cause.** In a folder that existed, each file took its place as soon as it was whole.
- **Fix.** All files wait under other names until the sender's verdict, and are removed without it (`understudy/src/unpack.rs`).
- **Test.** `unpack::tests::an_earlier_copy_stays_whole_*`.
- **Cost.** The operator's disk needs room for both copies. A command that is killed leaves its `.tmp` files, and one that is killed during the last renames still leaves a mix.
