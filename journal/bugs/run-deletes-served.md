# `run` and `import` deleted services that had served
Area: Commands and control

- **Showed.** With one of three nodes dead, a new service served with two copies and confirmed saves. After two minutes `run` deleted it. It did the same if the program failed in that time.
- **Cause.** Both commands cleaned up after any failure, as if nobody could have used a service before its command returned.
- **Fix.** Running out of time deletes nothing. Nor does an order to found whose answer was lost, if a replica says that the program runs. A program that has failed is removed only if it never sent a packet with anything in it: the epoch of its first such packet has a record of that.
- **Test.** `life::unasked::run_keeps_a_service_that_has_served_and_then_failed`, `life::unasked::a_launch_that_runs_out_of_patience_keeps_its_service`
- **Cost.** One new kind of record, written once. A program that fails after it has tried to connect somewhere must now be removed by hand, and the message says so.
- **A stale replica's word.** If the primary died just after the program had failed, `run` asked the next replica whether it had ever sent anything, and one that had been cut off said no. Only the primary is asked now, and without one the service stays. Test: `life::unasked::run_does_not_take_a_stale_replicas_word_that_a_program_never_served`.
