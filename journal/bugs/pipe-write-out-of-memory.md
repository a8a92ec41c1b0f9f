# A blocking write to a pipe failed with `ENOMEM`
Area: The kernel and memory

- **Showed.** At `--memory 400M`, the 801st full pipe refused its writer, with most of the memory free.
- **Cause.** Pipes and unix sockets together could have only an eighth of the limit.
- **Fix.** Beyond that they may use the memory that is free. When none is, a pipe whose writer may wait shrinks to what it holds, or one page, and the
  writer waits for its reader. One that may not wait is still refused, as is a unix socket's, with the `ENOBUFS` that Linux gives for lack of memory there.
- **Test.** `confinement::no_hoarding_of::pipes_by_a_writer_that_may_wait`.
- **Cost.** Full pipes can take memory that the program wanted for its pages, as on Linux.
