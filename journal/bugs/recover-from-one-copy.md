# A service that had lost two machines for good could never be recovered
Area: Replication

- **Showed.** With one sound copy and three free nodes, `recover --accept-loss` failed after 120 s. `status` did not point to `recover` either.
- **Cause.** The founder waited for a majority of the placement, and the controller changed no placement that had no majority.
- **Fix.** A replica reports that it has such an order, and the controller then replaces the lost members. They are only leaving, so nothing is deleted until three copies are current.
- **Test.** `recoveries::a_service_that_has_lost_two_machines_for_good_goes_on_with_new_ones`, `a_lone_copy_gets_new_machines_only_while_an_operator_wants_it_recovered`, and an ending in the simulator.
- **Cost.** None in speed. If the old machines return just after an order that came to nothing, the service moves to the new ones all the same.
