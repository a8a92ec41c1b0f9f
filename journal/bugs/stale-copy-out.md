# `cp` and `export` of a holding service took an old copy
Area: Commands and control

- **Showed.** With 100 saves confirmed and two copies answering, `cp` gave the file as of the fourth, and said nothing.
- **Cause.** With no primary, the first node that answered was taken. And even the best backup applies an epoch only once a later one says that it is committed.
- **Fix.** With a majority, only the primary answers `cp`, after a commit of its own. Without one, each node says how far its log goes, the furthest is read, and the rest of its log is applied to a private image. Both commands then warn. `logs` takes the longest answer.
- **Test.** `life::unasked::cp_and_export_of_a_holding_service_have_all_that_it_confirmed`
- **Cost.** Such an export needs memory for a second image, as `cp` always did. It may hold epochs that were never committed, which the warning says. `cp` fails if the operator can reach only backups of a service that serves. Not measured.
