# One client's fatal input holds the service for all
Area: Replication

- **Showed.** A server ends its own host process when one client sends a certain letter. Every new primary then fails within milliseconds, and another client gets no answer.
  No input is known that does this to an ordinary program: it would take a bug in our kernel.
- **Cause.** While the input is not committed, its gateway hands it to each new primary, as it should. Once a cut has fallen between its arrival and the failure, it is part of the state, and every restore runs into it.
- **Fix.** For a server of several processes. The supervisor knows whose process crashed, or for whose thread the kernel was at work when it failed. If that is the same twice within 10 s on one replica,
  then at a next try within 10 s that replica stops the process, as `SIGSTOP` would, and says so in the service's log (`kernel/src/quarantine.rs`). Nothing is lost: the process keeps its memory and its connections,
  and `kill -CONT` tries it again. The others were answered 0.4 s after the third failure.
- **Open.** The first process is never stopped, nor one that alone holds a listener, since the service would then only seem to be well. Its other clients can't be served: once the input is committed,
  the process's next step is the fatal one, and to skip it is to undo what a client was told or to end the process. Nor is anyone suspected for a failure over a packet or a timer,
  and a process that was forked after the last commit can't be stopped.
- **Test.** `open_bugs::an_input_that_fails_the_sandbox_everywhere_holds_up_no_other_client`, and for what is open, `..._of_the_same_process`. Both end a host process: no test has the kernel itself fail.
- **Cost.** Two stores for each call. A stopped process stays so until the operator acts, with any lock that it holds, and its clients wait.
- **Tried in vain.** Before that, a replica whose sandbox had failed twice took its clients one at a time, and committed whose turn it was before it delivered that client's packets. Its successor so knew whom to suspect,
  and after two such failures kept that client waiting. In two traced runs of three it named the client within 2 s, and in none of nine did the service go on: it still failed 2 ms after each promotion, with that client's packets held back.
  In one of them the client had its ACK, so the input was committed, and we take that for the cause in all. It was taken out again.
  To have a chance, no primary could cut between an input and the program's having dealt with it, from the first failure on. A busy server has no such moments.
- **Later.** A failure was at first remembered for 40 s. Two passing faults half a minute apart would so have stopped a worker for good that ran well in between (`suspect::tests`, in `replica-process`).
- **Later.** A server's only worker is stopped too, if its parent holds the listener or that is a unix socket. Nobody was served then, and `status` said only `protected`. Review found it.
  Nothing tells such a parent from a worker that is busy. So `status` now names a stopped process, through failovers, until it is continued or killed. The state stays `protected`, which counts copies.
  That took a record of a new kind, 59, and a field in reports. Test: `open_bugs::status_names_a_servers_only_worker_*`.
- **Later.** `recover --accept-loss` did not end the hold, since a reset leaves acknowledged bytes to be read. To drop them in every recovery would lose what a client has sent, had acknowledged and closed behind.
  So they are dropped only if the chosen copy's replica has failed twice in a row, with no progress anywhere since. The founder notes that in the image, so any primary of the successor knows.
  Test: `open_bugs::a_recovery_drops_the_unread_input_*`. A program that had already read the input at the last cut still fails, and needs `restart`.
