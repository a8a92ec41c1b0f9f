# `restore --accept-loss` over a service with another address left all its clients hanging
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** A service was backed up, removed, and run again at another address. After the restore, clients of that address got neither an answer nor a reset for 45 s, when they gave up.
- **Cause.** The successor takes the backup's address, and resets only the connections that reach it. The old service is suspended and deleted with no farewell.
- **Fix.** Such a restore is refused before anything changes (`require_same_addresses`). It names both addresses, and the `rm` that tells the clients. The restore then needs no `--accept-loss`.
- **Weighed.** To keep the present address would break other restored services that call the backup's. A farewell before the suspension would end connections though the restore may yet be called off.
- **Test.** `life::restores::a_restore_in_place_leaves_no_client_*`
- **Cost.** It takes two commands, between which the name is free.
