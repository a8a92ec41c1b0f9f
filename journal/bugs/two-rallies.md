# Two replicas rallied against each other after a power cut
Area: Replication

- **Showed.** With all machines back, `status` said that a primary was being elected, and the term grew every 2.4 s.
- **Cause.** Only a newcomer had the joint membership. It and an old member were each the best of their own, took the same term, and started again in step.
- **Fix.** A candidate that hears of a rally for its own term from a better log ends its own, and so goes on to a later term at once. Rallies also last unlike times.
- **Test.** `restart_tests::two_that_are_each_the_best_of_their_own_membership_do_not_rally_against_each_other`.
- **Cost.** None.
- **Later.** The simulator found a relative: word of a rally's term could come ahead of the rally, and a voter then refused to pledge a term in which it had not voted. Now it does
  (`restart_tests::a_primary_that_a_candidates_term_has_deposed_still_pledges_to_its_rally`).
