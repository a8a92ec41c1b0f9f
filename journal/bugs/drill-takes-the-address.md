# A drill got the live service's address
Area: Commands and control

- **Showed.** `restore depot --site east --as drill` started the copy at 10.200.0.1, which was depot's at east. Both sites answered there, and the drill blocked the takeover. A plain `restore` at the standby did the same with a service that it had given back.
- **Found by** an independent check of the archive and the second site, by a model. The second form came from an independent check of the operator's tools, by a model.
- **Cause.** Both sites count from the first host of one network, and the standby's control plane knew none of the copies' addresses.
- **Fix.** [One check](../decisions/who-else-has-it.md). The archive reports those addresses. Free ones are taken away from them, since the other site is about to give out the next. A takeover's preview names an address that is in the way.
- **Test.** `sites::rivals::no_command_gives_out_the_address_*`.
- **Cost.** A standby's own services begin at a random address. One key in etcd, written when a copy comes or goes.
