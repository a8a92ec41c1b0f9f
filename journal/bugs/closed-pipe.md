# A closed pipe stopped commands halfway, and `recover` then ended with success
Area: Commands and control

Found by an independent check of the design of 0.4, by a model.

- **Showed.** `takeover --all ... | head -1` aborted after its marks, so neither site served. `apply ... 2>&1 | head -1` left 3 of 6 services updated, and a batch unwatched. `recover NAME --accept-loss | true` recovered nothing, and ended with 0.
- **Cause.** Commands printed in three ways. `println!` panics at a closed pipe. `writeln!(...)?` returned, and `main` took any broken pipe for success, even a socket's. Only `backup` went on.
- **Fix.** One module, `output.rs`. Printing never stops a command. `logs`, `events`, `top` and other commands that just look end when their reader has left, by an error of its own type. Output that is lost in another way, as on a full disk, fails the command once it has done its work, so that `token > file` can't succeed with an empty file. Clippy forbids the macros that panic in that crate.
- **Test.** `operating::scripting::a_command_whose_output_goes_nowhere_does_all_of_its_work`
- **Cost.** None. `doctor | head -1` now makes all of its checks, and ends with their verdict.
