# `cp NAME:FILE/. OUT` made an empty folder
Area: Commands and control

- **Showed.** It succeeded, and copied nothing.
- **Found by** an independent check of the operator's tools.
- **Cause.** The ending asks for a folder's contents, and nothing checked that it was one.
- **Fix.** It is refused.
- **Test.** `commands::an_exited_service_keeps_its_logs_and_files`.
- **Cost.** None.
