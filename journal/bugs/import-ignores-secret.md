# `import --secret` was accepted and ignored
Area: Commands and control

- **Showed.** A copy for debugging kept production's secret.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The option came with those of `run`, which leave secrets to their caller.
- **Fix.** It is refused, with the `update` that does it.
- **Test.** `system_files::an_import_that_would_lose_*`.
