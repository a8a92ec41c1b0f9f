# An update left out a file in `/etc`
Area: Commands and control

- **Showed.** A service was run, its machine then got a file in `/etc`, and `update` brought a copy by the same name. It reported success, and the service had no such file.
- **Cause.** A service sees [its first machine's `/etc`](late-system-file.md), but an update asked the present machine what had been there. So it took the file for one that the program had deleted.
  By reading, a file that only the first machine had was taken for the program's own, and kept.
- **Fix.** The update asks the `/etc` that the service sees (`sandbox/src/base/changes.rs`).
- **Test.** `unlike::an_update_brings_a_setting_that_only_the_machine_has_got_since_the_start`.
- **Cost.** None.
