# A stack could grow over a trampoline
Area: The kernel and memory

- **Showed.** After `RLIMIT_STACK` was raised, a page of the stack held our code.
- **Cause.** `grow_stack` was the one place that mapped memory without claiming it from the host.
- **Fix.** It claims it, which removes the patches.
- **Test.** `patches::a_stack_can_grow_over_a_trampoline`.
- **Cost.** None.
