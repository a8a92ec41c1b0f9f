# `status` said that a service held, when only the operator could not reach its primary
Area: Commands and control

Found by an independent check of the clients' record, by a model.

- **Showed.** Clients were served by all three copies. `status` said that both backups waited for a primary, and `recover` offered `--accept-loss`.
- **Cause.** A command counts a node that doesn't answer it for nothing, so that a death shows before its lease has run out.
- **Fix.** If enough backups still follow such a primary after 1.5 s, `status` and `recover` go by its report in etcd (`survey_to_judge`).
- **Test.** `life::out_of_touch::a_service_whose_primary_only_the_operator_cannot_reach_is_not_said_to_hold`
- **Cost.** Just after a crash, `status` waits until the backups have noticed.
- **Left.** A primary that has lost etcd as well, as when its clock is before its certificate, is still said to hold.
