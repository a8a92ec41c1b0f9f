# A lost kick stopped the whole service
Area: The kernel and memory

- **Showed.** With no fault, a `fork` waited with the kernel's lock held until another thread next made a call, which took 6 s. A signal to that thread was as late.
- **Cause.** A kick that lands in the kernel is dropped, since the way out looks for it. But a tick's handler returns straight to the program.
- **Fix.** The supervisor sees which carriers another wants, and kicks them again every half millisecond until they have come (`Platform::repeat_kick`).
  A look in the handler would not do: the kick can land just after it.
- **Test.** `turns::a_thread_faults_and_computes::*`.
- **Cost.** Now and then a second kick that was not needed. Not measured.
