# An upgrade ended a program that calls `modify_ldt`
Area: The kernel and memory

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** A 32-bit server that makes a segment for each client got `ENOSYS` after the upgrade from e60a440, and exited. So did its restored backup.
- **Cause.** The call is now [refused unless a setting allows it](reloaded-selector.md), and e60a440 has no such setting.
- **Fix.** A new service's kernel saves the refusal. One with no such record allows the call, also after a restart or an update (`kernel/src/sysctl.rs`).
- **Test.** `only_a_service_that_is_older_than_the_setting_*`, in `kernel`.
- **Cost.** Older services keep the inexact selectors until they are given `--sysctl kernel.modify_ldt=0`.
