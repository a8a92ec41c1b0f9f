# New clients once waited 60 s for a service that was protected
Area: TCP and gateways

- **Showed.** In [one run of about 25](../decisions/budget.md#open) of `backups::dispatch_sends_not_even_an_ack_while_both_backups_are_paused`, the second load did not start for 60 s.
- **Cause.** Not known, and no log was kept. Two hangs that have since been mended would look like it: a lost signal to a thread that had to stop, and output that went to a gateway without its client.
- **Open.** There is no known way to reproduce it, so nothing shows that it is gone.
- **Test.** `open_bugs::a_new_load_starts_in_time_after_both_backups_were_paused` is only the nearest: it takes the same steps three times under a light load, and times each start. It has never shown the bug, nor in 18 starts beside four busy loops on its four cores. So it is a plain test, and excuses nothing.
- **Cost.** None.
