# An update that raised `--memory` restarted the program under the old limit
Area: Commands and control

- **Showed.** With 100 MB in `/dev/shm`, `update --memory 32M -e A=1` failed, and so did the `--undo` that it advised.
- **Found by** an independent check of the operator's tools.
- **Cause.** The runtime worked out its limit on pages only after a batch of mail, and the restart came in the same batch as the new limit.
- **Fix.** It does so at once (`runtime/src/mail.rs`).
- **Test.** `life::updates::a_program_that_restarts_with_a_higher_memory_limit_*`.
- **Cost.** None known.
