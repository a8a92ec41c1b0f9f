# A standby's own service could not come back at its address
Area: Commands and control

- **Showed.** West had a service at 10.200.0.1 before the sites were joined, and so had east. After `stop --staged`, `start` was refused at west, and so was `restore` after `rm`. Release 0.4 allowed both.
- **Found by** an independent check of the second site, by a model.
- **Cause.** The new check of [who else has an address](../decisions/who-else-has-it.md) fell on the service that had had it all along.
- **Fix.** `stop --staged` records that the service has served, and such a one may start. A restore of this cluster's own state may have the address with `--site-is-off`. It needs that word since the other site may have got the address after the removal. Neither holds for a namesake of the copy, which may have come from a takeover.
- **Test.** `sites::rivals::no_command_gives_out_the_address_*`.
- **Open.** Nothing refuses the clash when it arises, since a first site doesn't know the addresses of its standby's own services.
