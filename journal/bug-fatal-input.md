# One client's fatal input holds the service for all

- **Showed.** A server ends its own host process when one client sends a certain letter. Every new primary then fails within milliseconds, and another client gets no answer.
  No input is known that does this to an ordinary program: it would take a bug in our kernel.
- **Cause.** While the input is not committed, its gateway hands it to each new primary, as it should. Once a cut has fallen between its arrival and the failure, it is part of the state, and every restore runs into it.
- **Open.** In the second case the others can be served only by undoing what was committed, or by ending or freezing a process of the program. None of that is done unasked.
- **Test.** `open_bugs::an_input_that_fails_the_sandbox_everywhere_holds_up_no_other_client`.
- **Cost.** None.
- **Tried in vain.** A replica whose sandbox had failed twice took its clients one at a time, and committed whose turn it was before it delivered that client's packets. Its successor so knew whom to suspect,
  and after two such failures kept that client waiting. In two traced runs of three it named the client within 2 s, and in none of nine did the service go on: it still failed 2 ms after each promotion, with that client's packets held back.
  In one of them the client had its ACK, so the input was committed, and we take that for the cause in all. It was taken out again.
  To have a chance, no primary could cut between an input and the program's having dealt with it, from the first failure on. A busy server has no such moments.
