# A standby that lost its etcd forgot a takeover
Area: Commands and control

- **Showed.** If the command had died just after the service went live, a repeat advised removing that service, and would then start the older copy again.
- **Found by** [an independent check of the second site](../runs/check-of-the-second-site.md#what-is-left), by a model.
- **Cause.** Only the command told the archive, and only etcd's ledger knew otherwise.
- **Fix.** The archive asks about its unfinished takeovers with each report. Nothing else can get a marked copy's address, so a live service of that name and address shows that it has gone live, also by its nodes' word. A repeat is refused while etcd may have lost services.
- **Weighed.** To have the archive save it before the service goes live. A command that died between the two would then spend the only copy.
- **Test.** `sites::rivals::a_takeover_whose_command_has_died_*`.
- **Left.** If the archive hears nothing until the service has been removed again, and etcd is lost meanwhile, the copy can be taken again.
