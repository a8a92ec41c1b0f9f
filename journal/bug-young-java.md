# A Java server that has just started falls behind

- **Showed.** With G1, 600 MB of live objects, a thread for each connection and 4 kB of garbage for each of 4,000 requests a second, it fell behind for its first 8 s.
  On four cores, which were a quarter idle, requests waited 4 to 7 s with no fault, and 15 s across faults. On ten cores they waited 0.9 and 2.0 s.
- **Cause.** Not known. Its collector and its compiler both write many pages for the first time then, which is what costs most here.
- **Open.** Nothing has been tried.
- **Test.** `open_bugs::a_java_server_that_has_just_started_keeps_up` has that server and load. In its few runs so far it fell behind by less than 3 s. It excuses 20 s.
- **Cost.** None.
