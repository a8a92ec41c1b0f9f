# A plain `site rm` freed what the standby had taken over
Area: Commands and control

- **Showed.** West took a service over while the link was cut, and east removed its own. `site rm west` needed no `--site-is-off`, a `restore` then started the service, and both sites answered.
- **Found by** an independent check of the second site, by a model.
- **Cause.** A revocation counts as the word that a site is off. The command asked for that word only for bonds and for marks that east had heard of, and not for partings or claims, which only control daemons have.
- **Fix.** Without the flag, the command first asks a control daemon whether that site holds any name. That waits a moment for a standby that is in touch.
- **Test.** `sites::rivals::a_removed_service_stays_its_standbys_*`.
- **Rerun.** The script that showed it was adapted not to wait for its `restore`, which now holds until west has answered.
- **Cost.** A control daemon of 0.4 can't answer, so a plain `site rm` of a standby needs upgraded ones.
