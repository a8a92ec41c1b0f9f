# `apply` deleted a service that was being imported, or had been since it looked
Area: Commands and control

- **Showed.** `apply` began while an `import` of one of its services was uploading. Nine seconds after that import had returned, it deleted the service with 400 confirmed saves, started an empty one, and exited with 0.
  With no delay at all, `apply` or a second `import` replaced the service during the upload, and the first `import` then reported the other's service as its own success.
- **Found by** an independent check of the operator's tools.
- **Cause.** Both took any service that had yet to start for one whose command was cut short, by reports of any age, and removed it without a condition. `import` then waited for the name.
- **Fix.** `apply` uses [the rule for false starts](import-cut-short.md): it calls the order off at the first node, and then all three must answer that they could never start it.
  It leaves an import alone, which the record now names as one. `import` removes no namesake. It follows its own service's id, as do `update`, `stop` and the like.
- **Test.** `life::false_starts::apply_replaces_only_*`, `life::false_starts::an_import_does_not_take_a_namesake_*`.
- **Cost.** An import that was cut short needs `rm`. Four calls for each service that `apply` replaces. One more field in etcd's record of an imported service.
- **Left.** `apply` still replaces a `run` of the same name that has yet to give its order. That `run` then fails, and nothing has served.
