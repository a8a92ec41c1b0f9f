# `update` never changed a folder's mode or owner
Area: Commands and control

- **Showed.** After `update --user`, the files were the new user's and their folder was root's, so the program could not write there. Nothing said so.
- **Found by** an independent check of the operator's tools.
- **Cause.** A folder that was there already was left as it was.
- **Fix.** It takes the new mode, owner and group as a file does: each, unless the program has set it.
- **Test.** `life::unasked::an_update_gives_a_folder_its_new_rights_unless_the_program_has_set_them`.
- **Cost.** None.
