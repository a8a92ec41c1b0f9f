# An emptied list of the revoked cleared everyone
Area: Security

- **Found by** an independent check of the guards, by a model.
- **Showed.** A daemon whose `revoked` had been cut to no bytes started with an empty list, though the copy beside it was sound. Without etcd it then admitted revoked keys.
- **Cause.** The last release leaves an empty file, with no checksum, where nobody is revoked. So an empty one passed for that release's.
- **Fix.** That release makes no copy. Beside one, an empty file is damaged like any other (`files/src/checked.rs`).
- **Test.** `a_list_of_the_revoked_that_was_emptied_*`, in `wire`.
- **Cost.** None.
