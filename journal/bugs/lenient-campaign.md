# A campaign passed though copies differed and commands failed
Area: Testing

- **Showed.** With `SkipDirtyPage` and no failover, a campaign whose logs had hundreds of the scrub's findings ended well.
- **Cause.** Its checker read the logs only for panics. A failed command was printed and forgotten, a refused drain was dropped, and any failure of a replica was excused beside a full or failing disk.
- **Fix.** A difference breaks `copies-are-compared`. Refusals are in the record, and break `commands-succeed` or `drain` unless a fault at that time took away what they needed. The disk's excuse is gone.
- **Test.** `campaign::a_difference_between_copies_is_caught_with_no_failover`, and `only_a_fault_at_that_time_on_something_that_it_needs_excuses_a_refusal` in `lab`.
- **Cost.** None to the system. `run.json` has a new field, which may be left out.
- **Later.** Any restart of a gateway excused a hold for 12 s. Traces now have each first lease for a run of a gateway, and the excuse ends there (`a_gateways_restart_excuses_a_hold_only_until_it_has_had_a_lease`).
