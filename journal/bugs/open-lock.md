# Any user could stop backups, and seven smaller gaps in the guards
Area: Security

- **Showed.** In a backup folder that was there before, as a mount point is, `lock` got mode 644. While another user held it, `backup` and `restore` waited with no message.
- **Found by** an independent check of the guards, by a model.
- **Cause.** `flock` needs only the right to read.
- **Fix.** The file is private, also one that the last release has made, and a wait for it is named (`vault/src/folder.rs`).
- **Test.** `no_other_user_can_hold_the_lock_*`, in `vault`.
- **Cost.** None.

The same check found these:

| Showed | Fix | Test |
|---|---|---|
| A viewer got each spec's hash, against which a password can be guessed. | It gets hashes under a random key. | `operating::seeing::a_viewer_changes_nothing_*` |
| `status` quoted a whole command line that was given as one word. | The error stops at the first space. | `security::claims::no_folder_passes_for_a_core_*` |
| `dump --crashed` copied whatever the program had put in the core's place. | It must be a file, and gets mode 600. | the same |
| `cp app:/private/. new` made `new` open to all. | A new folder gets its source's mode. | `a_new_folder_for_anothers_contents_*` |
| A file of mode 604 counted as public. | Its group must be able to read it too. | `a_file_that_its_group_may_not_read_*`, in `trees` |
| An image's check with an interval of 30 ns took a third of a core. | It has the options' lower bound. | `an_image_has_its_check_made_*`, in `sandbox` |
| A revoked admin's `logs -f` said that the service was out of reach, and waited. | It ends with the refusal. | `security::rights::a_revoked_operator_who_follows_*` |
