# A load passed while its requests waited 6 s
Area: Testing

- **Showed.** Behind a delay that grew slowly, `load --max-stall 3s` ended well. Besides, a dozen tests with an outage had no limit, or timed only the first answers after it.
- **Cause.** The clock began anew at each byte that a connection heard. A test had no way to say from when its service could serve.
- **Fix.** Each timed request's wait counts too. A test declares its outages to the load, which judges the longest part of each wait outside them. Where a program has no checked load, a knock at a closed port times the failover.
- **Test.** `requests_that_wait_ever_longer_are_a_stall_though_answers_keep_coming` and `a_wait_counts_before_between_and_after_outages_but_not_in_them`, in `lab`.
- **Cost.** None to the system. A bulk transfer is still judged by its silences, since its time is a matter of bandwidth.
