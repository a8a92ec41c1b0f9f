# During an upgrade, `import` took options that older nodes dropped
Area: Commands and control

- **Showed.** Beside nodes of 0.3, `import --stop-cmd` succeeded, and `restart` never ran that command.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The control daemon checked an admission's options only for a staged service or one with a standby, and only `run` checked the others.
- **Fix.** It checks every admission.
- **Test.** None: this release no longer runs beside 0.3.
