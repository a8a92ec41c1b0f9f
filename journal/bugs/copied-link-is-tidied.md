# `cp` out changed the targets of symbolic links
Area: Commands and control

- **Showed.** `http://host/x` came out as `http:/host/x`, and `/` as `//`.
- **Found by** the check of the promises.
- **Cause.** The archive's library tidies a target as it would a path.
- **Fix.** The target is written byte for byte (`sandbox/src/archive.rs`).
- **Test.** `life::inside::a_link_that_is_copied_out_keeps_every_byte_of_its_target`.
- **Cost.** None.
