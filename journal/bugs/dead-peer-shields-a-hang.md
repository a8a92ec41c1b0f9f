# A hung program was never restarted while a thread retried a dead address
Area: Commands and control

- **Showed.** A server hung, and its metrics thread tried a silent address each 15 s. With `--on-unhealthy restart` it still hung after 7 minutes.
- **Found by** an independent check of updates, by a model.
- **Cause.** The 5 minutes after which a peer counts as gone were kept for each connection, and each try was a new one.
- **Fix.** Unanswered calls add up for each address and port, for as long as the program is in trouble. A time in which it is well or held begins the count anew, so separate outages don't add up.
  Calls within the service no longer count: a hung server's full backlog leaves those unanswered too.
- **Test.** `operator::health::absence::tests::*`, in `kernel`. No cluster test waits the 5 minutes.
- **Cost.** A sound program whose check fails for over 5 minutes of its server's silence is restarted.
- **Left.** The count also begins anew after a failover, and whenever throttling puts 3 s between two looks.
