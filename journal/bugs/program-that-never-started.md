# `update` could not mend a program that had never started
Area: Commands and control

- **Showed.** A `run` of a program that could not start was interrupted before it had removed the service. `update` and `start` then failed every time, with the first program's error.
- **Found by** a developer, by chance.
- **Cause.** Such a service has no sandbox, and an update restarts the program in the one that it has. So the revision was noted as made, and nothing was done.
- **Fix.** The primary saves the new spec and its files, and marks the program as starting. Once that is committed it is promoted again in the same term, which launches the program as at first. So would any successor.
- **Test.** `life::false_starts::a_service_whose_program_could_never_start_*`.
- **Cost.** None. `cp` and `exec` are still refused until the program has started once.
