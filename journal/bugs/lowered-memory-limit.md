# After `--memory` was lowered, no replica could load its store
Area: Commands and control

- **Showed.** A service that had held 2.4 GB was stopped, given `--memory 32M`, and started. After a reboot of its three machines, each replica was killed as it loaded, for ever. No command got its files back.
- **Found by** an independent check of the operator's tools.
- **Cause.** A new process's control group was sized by the current limit, and its checkpoint and log were from before. A running process's group is never made smaller, so nothing showed until then.
- **Fix.** The intent carries the highest earlier limit to the nodes, with the spec that lowers it, and a group is sized by the higher of the two.
- **Test.** `life::updates::a_service_whose_memory_limit_was_lowered_still_loads_what_it_had_stored`.
- **Cost.** A new field in assignments. A replica's control group stays as large as its service's highest limit needed. The program itself is held to the new one.
- **Left.** A limit that was lowered before this release is not on record. Raise it again, before the upgrade or [when `status` says so](too-large-to-load.md).
