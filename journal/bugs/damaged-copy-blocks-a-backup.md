# A damaged copy kept a sound backup from being restored
Area: Commands and control

- **Showed.** East was lost, and west's copy was damaged. `takeover` was refused, and so was `restore --site-is-off`, which advised the takeover. Release 0.4 restored it.
- **Found by** an independent check of the second site, by a model.
- **Cause.** The new check of [who else has an address](../decisions/who-else-has-it.md) let only a takeover have that of a copy.
- **Fix.** With `--site-is-off`, a backup with the name and address of a copy that can't be read is admitted as a takeover: it marks the name, waits for the fence, and is in the ledger. A sound copy still refuses it, since the backup would usually lose more.
- **Test.** `sites::rivals::ending_the_wait_for_a_lost_site_*`.
- **Open.** A mark needs a point's label. So by reading, the refusal stays for a service that has no point yet, or no label that can be read.
