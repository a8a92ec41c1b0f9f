# A database's outage restarted programs that poll, or soon give up
Area: Commands and control

- **Showed.** Two programs answered 503 while their database was frozen for 60 s, and were restarted. One connected with a timeout of 250 ms, and one polled a socket without blocking.
- **Found by** an independent check of updates, by a model.
- **Cause.** A call that was given up within 300 ms didn't count as unanswered, and a peer was awaited only while a thread slept on its socket.
- **Fix.** Every call to the outside that is given up unanswered counts. So does a silent server that has not taken the program's bytes (`kernel/src/operator/health/absence.rs`).
  A silent client that has not taken them doesn't, since a busy server always has one.
- **Test.** `life::false_alarms::a_program_waits_for_its_server_though_*`.
- **Cost.** A hung program that keeps making such calls is restarted 5 minutes later.
