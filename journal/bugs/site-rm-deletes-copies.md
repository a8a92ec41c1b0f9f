# `site rm` deleted the only copies of a lost site's services
Area: Commands and control

- **Showed.** Two sites were each other's standby, and west was lost. To end its own services' wait, east gave `site rm west --site-is-off`, as the refusal advised. West's services could then never be taken over.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** One flag lifted three guards, and the first guard's message hid the second's. The count of copies also came from keepers that might not have read their folders yet.
- **Fix.** Deleting a copy that could be taken over needs `--delete-copies`, and the refusal lists those from the disk. A site with both roles otherwise loses only that of the standby. `resume` and `restore` had one `--site-is-off` for any number of sites, and now take one. The other flags of restores and recoveries each lift one guard.
- **Test.** `sites::rivals::ending_the_wait_for_a_lost_site_*`.
- **Cost.** One more option where copies are given up.
